# Liars that are worth beating

**The problem.** A liar that sends rubbish is refused at the first check and tests nothing behind it.
We wanted liars that could win if a rule were missing, in the simulator and on real processes alike.

**Options.**

- *Twins alone* (one identity run twice, on the honest code). They cost nothing to write and the
  simulator has them. But they never hold a message back to a timer or hoard a certificate, which is
  what three of the four findings below needed.
- *Switches inside the station.* They would reach any internal state, and put lying code in `basin`.
- *A second implementation of the protocol.* It would have to make keys, catch up and follow swaps too.
- *An honest station inside a shell* (chosen). Small tricks hide what it hears, rewrite what it says,
  and forge whatever the gang's identities and a dossier of honest signatures allow. When the fast
  agreement replaced the first one, the tricks against signing and history needed no change.

Liars on different hosts cannot share memory, so common plans are drawn from a secret that all can
derive, and key shares are passed round in messages of their own. A liar times its messages by how
late the epoch's honest reports came.

**What they found.** All in the simulator, with the liars first in line to lead.

| | Before | The fix | After |
|---|---|---|---|
| A leader shows a certificate and then its signature to two stations, between 4Δ and 5Δ. They stop without relaying it, and the rest decide another level. 8 stations, no witnesses, timely network | two signed readings in 2 of the first 3 ambushes of seed 0 | a station that stops sends the signature to all who lack a certificate | none in the 18 runs of the test |
| A leader certifies just before 5Δ and shows the signature just as signers turn to others. It is never deposed, and is not even remembered as slow. 30 stations | every epoch 1,187 ms; 1,265 on cellular links | the wait for a coordinator ends at 6Δ, and is remembered whoever signs | 746 ms; about 1,010 |
| 14 liars ask the leader again and again for the last reading. Answers under 512 bytes were free. Cellular | 469, 894, 934, 2,039, 2,154 ms in successive epochs | 8 short answers at once and 10 a second, for each peer | 457 to 541 ms |
| A slow agreement, 14 lying coordinators, and stallers with clean records. A corrupt share was noticed only when its attempt was complete, so one liar spoiled several and the attempts ran out. Cellular | the first 3 and 6 epochs late, in two seeds | shares are checked as they come | first epoch 4,561 to 4,855 ms in 8 seeds |

**Wrong guesses.**

- The first ambush failed, and looked like proof that the rule was sound. It had only shown its
  certificate too early: the two stations had turned to other coordinators by 5Δ, and so told
  everybody. Reading the trace, and holding the certificate until 3Δ, made it work.
- The first split of a partition got one reading where theory says two, because the gang published its
  first signature at once. A test now demands that the attack *succeeds* without witnesses.
- `worst` began as every trick at once. Once signers of late chains were suspected, that was far from
  the worst (3,421 ms against 4,800). It now reveals late only with liars who have already led.
- The first `flood` spread itself evenly and cost nothing but a warning. It took aiming at the leader,
  with the cheapest question that earns an answer, to find the hole.
- Waiting for the first reading before measuring hid the late epochs of `worst`, which were the first ones.

**Left as it is.** Late reveals to everybody make each honest station relay a chain to all the others in
every round: 905 KB in that epoch, and 78 KB within one Δ, of the 94 KB that 5 Mbit/s carries.

**Tried and taken back: ignoring a forger until the next tick.** Under `flood` an honest station spends
103 ms an epoch (`scripts/bench --reaches 2 --liars 14 --strategy flood --pick leaders`, on a busy machine),
on forged signatures and on shares for lying coordinators. Ignoring forgers brought that to 66 ms, but a
flooding leader then counts as a silent one, and the median epoch went from 95 ms to 3,065. It would also
turn any mistaken blame of an honest station into a 15th fault.

## Against the second design

The shell and the gang stayed, and the tricks were written again. One thing is new. A witness counts only decides that their authors send it
themselves, and only a lying witness sees what the honest decide. So it gives the lying stations *errands*: it signs in their names, and they send.

| What they found | The fix |
|---|---|
| A station that copies no history had neither an old reading nor its page, and offered to sign another level for whoever held that epoch's old identities | It refuses every epoch under a page that the log has settled (K7) |
| Without witnesses, on cellular links, `worst` made the first epoch late in three seeds of three: 21½Δ of agreement, a wait for 14 lying coordinators, and 14 spoiled attempts | Coordinators no longer wait in the last third of the period (S2). It now takes 4,943 to 4,952 ms, with no time for the processor, so the claim is narrowed too. With witnesses it takes 3,550 to 4,500 ms |

**Wrong guesses.** Liars that withheld their decides were never picked to sign, since the offer travels with the decide. And a liar that had reported as well as
being named in a lying proposal was convicted already, so its late chain was ignored. The counters showed the first, and the length of the honest chains the second.
