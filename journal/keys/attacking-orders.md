# Attacking orders and recoveries

## The problem

Lists, liveness under orders, and the recovery of pages and shares had only been argued, and then tested by their authors.
I wrote none of that code. I read it for what one lying witness, the thief of a replaced key, or a crash could do, and staged the suspicions in the simulator.

## What broke

All four are in recoveries, and each takes one lying witness. The tests are in `tests/recovering/lying_survivor.rs`, and each fails without its fix.

| The liar | What happened | The rule now |
|---|---|---|
| Settles a result alone, and shows it to the stations once all have countersigned. The recovery is slow to reach the stations | The recovered witnesses declined that sharing's parts, and a station cannot tell that from their being held. All confirmed, and erased the only listed sharing. **Signing stopped** | Such an offer gets no answer (O14) |
| Shows a record that it settled with two lost witnesses, and withholds an entry that it names | No witness could vote, so **the log never resumed.** A later recovery can only start from that same state | The state loses what the evidence has no entry for (O12) |
| Adds 1,000 forged records to the evidence | The recovery grew from 456 to 34,429 bytes, which is more than an order may have | Only settled records count |
| Shows a sleeper a change of key that it settled with two lost witnesses | The station refused every recovery, since the signer used a second key only if the evidence asked for it | Every key that is given signs |

For the second, the simpler rule was to pass over a record whose entries are missing. But the liar can show that record to every node, and then no other is left.

## What held

| Attack | Result |
|---|---|
| One list replaces two stations and a witness, among 14 lying stations and a lying witness of each of 14 strategies | 40.1 to 41.0 s for all three, no epoch missed |
| A leaver, a newcomer or a witness crashes at every seventh save of such a list, among five stations. It comes back as it was, emptied, on an old disk, or reinstalled | The list ends without an operator, no epoch missed |
| A liar alone learns that a step is settled, and shows the roster without its record, up to four epochs late | The others settle the same record from their locks |
| A replaced key gives a sleeper a high list, and erasures with genuine and altered records | Nothing is adopted or erased |
| Two witnesses are destroyed at 100 moments of a list, 400 ms apart | Each reach recovers, with its whole history |
| 324 random scenarios, on seeds from 77,000,000 and from 78,000,000 | No breach |

My wrong guesses were that a roster without its record would stop the log, and that a lying leader could strand a dead leaver by taking a later step first.
Witnesses do accept any ready step, but the operator's plan makes the other swaps follow those of dead stations.

## Beyond the limits

These come from reading, were not staged, and got no rule.

- The identities of a quorum of any roster since the last recovery can replay a step, and so forge a branch for the evidence. Its record can outrank the true one,
  and block the signing or be picked. The signer is shown the rosters that would be undone.
- A replaced key can mislead a sleeper by a recovery with two witnesses' identities of any of that key's rosters, and not only of the sleeper's newest.
- Two witnesses that are stopped only after the evidence is collected can, with a liar, erase the shares that it shows, if the honest survivor is cut off meanwhile.
- With two witnesses lost, a lying survivor can refuse to countersign. Its identity must then be run on a clean machine.
