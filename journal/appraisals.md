# Agree on what is said about the dealings, not on the dealings

**The problem.** One liar who objects leaves only the steady attempt, and that took 25.5 s. A swap that lost one attempt to an outage took
65 s, and a share that was lost as an attempt began came back in 59 s.

On real processes it looked worse: under a series of faults one swap took 189 s and another never finished, where an hour earlier all had been
done within 69 s. **I suspected a regression. There was none.** The logs show three attempts in a row that each met a fault. The quiet between the faults
was 26 s, and a swap needed up to 40. The earlier run had had its order a second before a start. And the swap that never finished was still waiting when an honest
disk was emptied, which among 14 bad dealers leaves 15 sound ones.

**Where the time went.** Keys, dealings and complaints each had a Dolev-Strong broadcast of 17 rounds, with [stoppage time](choked-links.md) for
the largest values that liars could make a station pass on.

| Phase of a steady attempt | Before | After |
|---|---|---|
| Keys | 7.0 s | 7.0 s |
| Dealings | 9.9 s | 5.4 s |
| Complaints | 8.7 s | 0.6 s |
| Appraisals | | 6.8 s |
| In all | 25.5 s | 19.7 s |
| A certain attempt, which has no stoppage time | 15.3 s | 11.7 s |

**The idea.** Honest stations need not agree on what each liar dealt. They need one bit for each dealer, which is set for every honest one, and
only if all honest holders have a good piece of the same dealing. A station can know that by itself within a few rounds: it has passed the dealing on,
and nobody has answered with a rival or a complaint. So it vouches for the dealer, and only those lists are agreed. A dealer counts if 15 vouch, of whom one is honest.
I had [put this aside](ceremony-paces.md) once, because certifying "needs the same relays again". It needs their bytes, but not their rounds.

| Simulated, among bad dealers who object | Before | After |
|---|---|---|
| A swap ordered just too late for a start | 39.6 s | 34.5 s |
| The same with a dead newcomer | 49.1 s | 44.0 s |
| A swap with two honest stations down for its first 20 s | 64.7 s | 49.5 s |
| A share lost as an attempt begins | 59 s | 53.8 s |

`cargo test --release -p basin-adversary --test objections --test obstructed_repairs -- --nocapture` prints them.

**What it costs.** Every station now speaks in the last phase, where it used to be silent unless it had a complaint: one more signed message to each peer.
A complaint has 600 ms to reach the stations, where it had about a second to reach one. If it is later, and the liars vouch, its maker is left without a
share until the repair. A dealing that comes late is no longer lost, though: a station takes it until the attempt ends.

**Options.**

| Option | Would take | Why not |
|---|---|---|
| Keep three broadcasts, with one slot of complaints for each dealer | 22.8 s | Still over 20 s, so a failure would still cost three strides |
| Rounds of 200 ms for the small values | 3.4 s less | It spends the slack that a busy machine needs |
| Grade the keys too, and agree on nothing but the appraisals | about 15 s | The agreed hellos also say which sharing is dealt, and whether the attempt goes on. Rescues rest on the first, and "one at a time" on the second |
| Count silence as vouching, to save the messages | the same | With one station more than 14 out, a bad piece would be admitted. Now the attempt fails |
| End early where too few dealings have come | 7 s less, for a failure | Stations no longer see that alike. Two groups could fall out of step |

Those times are worked out, not measured.

**What went wrong on the way.** The shorter attempt started 260 ms *after* the quick one, where it had started 300 ms before. At 15 ms a message every swap then
failed: each station said that it lacked 14 hellos which were queued behind the quick ones, and was sent 377 copies. The old order had been luck, and is
now a rule of the timetable. Two rounds ahead, the attempt began 200 ms after the tick, too soon for a debtor's plea, whose repair then took 64 s.
