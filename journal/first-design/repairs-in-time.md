# Repairs that take too long

## Among hoarders

**The problem.** [On separate machines](first-design-testing.md#power-loss-and-partitions-on-separate-machines), one emptied disk among 14 `hoard`
liars held up every reading for 110 s. Quick repairs failed for want of sound dealings, and honest stations objected to the certain ones.

**Reproduced** with real processes: one reach on three cores, behind the cellular links of `scripts/bench-cellular`. An honest station was killed,
and started 6.6 s later on an empty disk. It showed fully only when *no liar was among the first 15 in line to lead*, as in that run by then. A hoarder that
coordinates gets the signature, and takes no part in later hearings. One that never does stalls them all. With 15 honest shares, each coordinator then
runs through all 14 liars in vain, for the open epoch and for four overdue permits.

| From the start on an empty disk to the new share | Before (`e99e394`) | After |
|---|---|---|
| Liars last in line, three cores | 72 s, once; the backlog took 8 s more | 14.6 and 14.9 s; 2 s more. Down for 27 s: 14.6 s, and 3 s more |
| Liars first in line, two cores | 22 and 31 s | 15.4 to 17.2 s, three times |
| Simulated cellular links, liars last in line, seven epochs down | 16.1 s | 10.8 s |
| There, signature shares in the 2nd and the 5th epoch | 5,152 and 8,512 | 5,152 and 4,480 |

Three changes made that, together with coordinators that now learn from hearings which expire. With liars first in line, the first gave 20 and 23 s, and the first two 21 to 24 s.

1. **One overdue permit goes ahead,** and three more follow once anything is signed in that epoch. This asks for no plea, which liars can
   make at will and so would slow every backlog.
2. **A quick roll call waits for those who are there.** Each station called it 300 ms after the start, with whatever hellos it had, and a dealing to
   another roll is void. But every live station passes a plea on in each epoch, so a station knows whom to expect. The dead cost nothing. With a seventh
   of the hellos 450 ms late, a simulated repair took 19.3 s before, and now takes under 10. Waiting in every attempt made that under 5, but one
   slow station then cost a sound reach an epoch, which a test of the judge showed. So a first attempt waits only while a reading is overdue.
3. **A successor signs for itself at its first tick.** The logs showed that a repair which had been elected waited two more epochs for that.

Overdue permits also wait for a successor that is signed within its first epoch. Else the one that went ahead had spent that epoch's hearing on the
old shares, and the backlog took 5 to 6 s.

**Not done.** The open epoch's hearing is still futile, and so is the one overdue. A coordinator could stop at signers that have failed it before,
but after a bad network those are the honest ones.

**Wrong guesses.** That honest peers had spent their budgets of processor time: `budgets_spent` stayed at 0. And that a price for each message would
show it in the simulator: at up to 16 ms a request the old code repaired in 15 s, because the liars of that test had their signatures.

## Within the minute

A steady attempt is in force 30 s after it starts, and only one runs at a time. So a station that loses its share as one begins waits for two,
and anything that lengthens either misses the minute. Simulated, in `tests/obstructed_repairs.rs`:

| Among bad dealers who object | Before | After | Change |
|---|---|---|---|
| Lost as an attempt begins, after three swaps | 74 s | 59 s | A steady attempt has one guest at most |
| The same for a seat in debt | 69 s | 59 s | It does not wait out a pause that is no longer than itself |
| Liars offer older sharings | 95 s | under 40 s | The sharings take turns only once an honest station has seen three attempts fail |
| A swap, with two honest stations down for its first 20 s | 64.7 s | 54.7 s | An attempt ends with its dealings if they are too few |

The last change shortens the wait from the end of a fault, not every swap. It needs the dealers of bad pieces to be barred already. Dropping an attempt on
the complaints so far did without that, but was unsound: a liar can withdraw its complaint by making a second, and so part the honest stations. With that version, if the
two went down 6 or 11 s after the order, the next attempt started before they were back, and the swap took 74.7 s where it had taken 64.7. Steady attempts also used to keep in step once their cause was a minute old. They now do so
after three have dealt, so a long partition in which none could deal costs no further wait.

### Two ways never to end

Both need a fault first, so the tests that kept within bounds had missed them.

| Among bad dealers who object | Before | After | Change |
|---|---|---|---|
| Two stations sleep through a swap, and another is ordered | not in 2 minutes | 45.5 to 53.5 s | A swap deals older shares too, if a station pleads |
| A swap that an outage has made a minute old, from the outage's end | not in 2 minutes | 32.8 s | No objection counts in a steady attempt |

The first showed on real processes, where disks were emptied next and the key was lost. A swap outranks a repair, and I had let only repairs be rescues.
Taking turns after three failures would have ended it, but only after a minute and up to five turns. So an attempt that ends with too few sound dealings is now followed by one that deals the second newest sharing.
At first any attempt that had been dealt counted, and a review showed that 14 liars who timed a plea could then make a swap take 63.5 s, not 43.5. The price is still 20 s if
the dealers were only away, and the older sharing has no honest quorum. Dealing both at once would have made every attempt 5 s longer.

The second was seed 34536 of the simulator. Objections counted beside a dogged attempt, to keep a steady one from leaving stations without shares on slow links.
But that guarded nothing: the same steady attempts ran unguarded for the first minute. It did leave the uplink to the dogged attempt, so one swap on
1 Mbit/s that took 225 s [now does not end](first-design-testing.md#the-limits-of-its-key). That is a fifth of the planned rate.

### What is left

59 s was no slack. The attempt has [since been shortened](appraisals.md), which makes that 54 s, and does without the last change above. These were weighed, and not built:

| Option | Why not |
|---|---|
| Start the attempt again for a new plea | Liars could do so for ever. If it is allowed once, the same wait follows the second start |
| Count the strides from the generation's first tick | It would give 5 s, but the timetable would no longer follow from the clock alone |
| Let the next attempt's phase of keys overlap the last one's end | It would give 5 to 10 s. But one flood would delay two broadcasts, and an attempt would have to outlive its generation |
| Recover the one share, with its station as the coordinator | No broadcast is needed, so it would take seconds. It is a second ceremony, with its own argument for secrecy |
