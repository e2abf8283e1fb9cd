# Judging a run: promises only where they are owed, and signatures that nobody made

**The problem.** Most promises are conditional. A judge that demands them all under every storm
raises false alarms; one that demands only what holds on any network never checks being on time or
exactly in range under faults. And the worst breach leaves no trace: liars who can make a second
signature need not make it.

**Who is out.** The first idea was to let the script say which nodes it had harmed. That misses what
matters most: a message made late by the sender's own uplink queue, or by two small clock skews
together. So the world times every urgent message between honest nodes by *their* clocks. A late
message puts one of its ends out, and it does not matter which, so an epoch is within bounds if some
set of stations small enough covers all late pairs. That is a vertex cover, solved exactly. It
matters: with 14 `worst` liars on cellular links and no scripted fault at all, only 74 of 160 epochs
were within bounds. (Counting the uplink's queue was a mistake, since liars can fill it: see
[who is out](who-is-out.md).)

**Signatures that could be made.** Having the liars really assemble everything would check only the
attacks that somebody had thought of. A FROST share fits one message and one list of commitments, so
the judge counts instead: a reading exists once every honest signer on some list has sent a liar its
share. The same table shows a commitment that signs twice. A share is checked against its possible
meanings (700 µs each) only when it has more than one.

**Wrong guesses.** Each of these gave a false alarm, and the judge was corrected:

- A station without its key share says that it has caught up, but is out.
- A message delayed past its sender's crash never arrives, and so was never noted as late.
- A station whose clock ran four epochs ahead sits those epochs out when they really come.
- A ceremony's message that two lost packets made late is a fault too, though it is no urgent one.
- It gave a lost share 90 s, yet demanded within 30 s the readings that only that share could sign.
  Now the share has the contract's 60 s, and those readings two epochs more. The tighter limit
  turned up more late shares: 13 runs in about 26,000, where there had been 2 in 22,800.
- Without witnesses, several liars and a partition can get two keys, or two permits that leave an
  epoch `unknown`. Neither is promised against. Nor can a key founded while too many were out be
  promised to work without the liars.

**A blind spot.** With liars in random seats the first honest leader stays for good, so most epochs
never met a lying one. A breach of uniqueness in the fast agreement was found by writing a liar, and
not by the random runs. Liars now sit first in line in two scenarios of three, and with that fix
taken out again the search finds the breach within its first few seeds. Likewise every run began at
an epoch divisible by 128 and by 72, so none crossed a window of the catch-up protocol.
