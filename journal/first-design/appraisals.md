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

**What reviews found.** A dealer could send its own dealing again when it was overdue, and so hide from a station that the voucher's copy was late too.
A relay was booked with half a hop to spare, though it can be called for in a round's last moment. Both are mended, and in `ceremony/tests/floods.rs`.

## A steady attempt in a flood

Under real faults, one generation took force with only 11 honest holders. Its attempt had begun in an epoch of `flood`, and hellos in the bulk lane had waited behind it.
To make that common, a build was patched to refresh by steady attempts alone, among 14 `flood` liars behind the cellular proxy. Each run had time for five.

| | Attempts that succeeded, in each run |
|---|---|
| Before | 3, 3, 2, 3 |
| A member's own short words go by the urgent lane | 4, 3, 5, 3 |
| And one that lacks a few honest values is still sent copies (chosen) | 5, 5, 5, 5, 4, 5 |

## A bad dealing that comes too late to complain of

Liars keep their 14 dealings from one station, show them to the others at the last prompt moment, and make the last one bad. Fifteen honest stations then send
the victim the same copies in the same order, while the liars take half of its [bulk credit](downlinks.md). Its complaint is late, and only 15 confirm.
On real processes behind the proxy, with patched liars, one run each:

| Copies have | The liars also send the victim | Swap |
|---|---|---|
| 2.4 s | nothing | 34.6 s |
| 2.4 s | well-formed bulk | **not done in 75 s** |
| 3.4 s, as a dealing is vouched for only in the phase's first 1.95 s (chosen) | the same | 29.8 and 34.9 s |
| 3.4 s | that, and 7 KB/s each of urgent messages | **not done in 62 s** |

**The last row is open.** Every reading was signed meanwhile. I thought of letting each station send its copies in another order, and of the victim
saying what it has got. But liars who show all 14 dealings to one station alone leave it a fifteenth of the victim's credit, and 35 KB then take 5 s on a crowded link.
A cure must favour the peer that has what the victim lacks, and the transport knows nothing of that.
