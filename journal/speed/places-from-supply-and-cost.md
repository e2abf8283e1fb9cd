# Places from supply and cost

## The problem

The [first rule](parking-whole-reaches.md) cut a witness's places on every delay, and had 17 constants to keep that in bounds. With 48 reaches of 30 at twice the CPU, it had 26, 13, 3, 2 and 1 on time, and settled at 12, which was 42% of the capacity in all.
Its log showed why. The first cut was right, and no epoch was late, but waits of a second went on while the backlog emptied, so it halved the places again. Six epochs after the overload, 22 of 48 were on time.

**The targets are still not met.** With 48 reaches and 0.06 of a core for each witness, three overloads in a row at twice the CPU gave 31%, 12% and 24% of the capacity, and ten times gave 1%. [Whole cores do better](a-hundred-thousand-stations.md#overload-on-whole-cores). Each figure below is one run on a busy machine, where an epoch's cost in calm varied from 11 to 26 ms. So the capacities differ, and the two rules were never run alternately.

## The options

| Question | Chosen | Rejected, and why |
|---|---|---|
| What sets the places? | The cores that it gets while behind, over the cores that a reach takes | How busy the threads are. Under a quota they were 15% busy at 78% of the supply |
| Who is late while the places are wrong? | The last reaches, by rank, once the threads have been behind for a period | Ranks after any wait of 75 to 600 ms. In the pool's model, a burst then made reaches late that are on time with the oldest first |
| How is the end of an overload seen? | More cores, or threads that run unhindered | Burning spare CPU to measure it, which takes from a quota. It was not built |

## What each step showed

| Step | Result |
|---|---|
| Supply over cost, and ranks | 86% at twice the load, and all on time from the third epoch after. But the calm cost was 26 ms in that run, so the overload was probably milder |
| Notices leave before a parked reach's packets are read | At ten times, parking 43 reaches had taken over 15 s, and now took about 8 s. Still 1% were on time |
| A relay waits two periods before it asks an overloaded witness. Places are set aside in a lasting backlog | Threads other than the pool's took 28% of the CPU, where they had taken 40%. Beside a dead witness there was no gain: 21% before, 18% after |
| Parked reaches go by rank too | With that, 64 reaches and two threads, 43% beside a dead witness. A count of packets showed the parked reaches quiet, at one knock a station in 20 s |
| A link that keeps no connection counts as full | The witnesses parked after three periods, where they had taken 25. Nothing was on time |
| The answer to a knock tells of the parking | Stations sent 33 packets an epoch, where they had sent 70. Nothing was on time, since their dials filled the link |
| Stations dial a parked witness seldom, and places grow slowly until epochs are on time | 30 packets an epoch. Still nothing was on time, nor in the 12 epochs after. What fills the link then was not found |

## Wrong guesses

- That the rule for the places was what lost the epochs. With 0.06 of a core, the rule fills the CPU, and the loss is in what a delayed epoch costs: a station sent 55 packets for it, against 6 in calm.
- That the model in `node/src/parking/tests.rs` would predict real witnesses. It passes at 80%, because a late epoch costs no more there.
- That a quota on few reaches stands for a slow machine. At 0.014 of a core, the pool's threads stood still for 3 s at a time.

## What is open

- Stations should resend more slowly to a witness that is only late. That is the likeliest next gain.
- Waking all reaches at once overloads a witness that is 75% busy, and a waking has not been profiled.
- Two lying witnesses once stopped every reach after a partition under parking. Eleven simulated runs of that scene, without its swap, all went on signing, so the cause is still unknown.
