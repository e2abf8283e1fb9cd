# Echoes to the leader, or to all?

**The question.** In a healthy epoch echoes are about a third of what a station sends, and a
kilobyte an epoch is half a gigabyte a month. They could go to the leader alone, which then hands out
the certificate. Stations fall back to all-to-all at 2.5Δ if it does not come.

Both were built. The star is commit `92cb4f9`, and the next commit removes it.

One healthy reach, `scripts/bench --reaches 1 --epochs 12`, three runs of each side by side on a
crowded machine; and 100 epochs of `basin-sim run --stations 30 --witnesses 4 --liars 0 --links cellular --weather fair`.

| | All to all | Star |
|---|---|---|
| Sent by the mean station, local | 12.8 to 12.9 KB | 9.1 KB |
| Sent by the leader, local | 37 to 38 KB | 91 KB |
| CPU of the mean station | 6.5 to 6.6 ms | 5.8 to 5.9 ms |
| p50, local | 63 to 73 ms | 64 to 72 ms |
| p50 and p99, cellular | 401, 424 ms | 476, 560 ms |
| Sent by the mean station, cellular, with repair packets | 50 KB | 29 KB |
| Largest burst in one Δ, cellular | 22 KB | 75 KB |

**All to all stays.** The wait counts before the bytes. The star adds a hop and 55 KB of queueing at
the leader, 136 ms at p99, and liars can add its whole fallback to every epoch by withholding two
echoes. It also moves cost to the one station that already has most, and a good leader never changes.

**What that leaves.** On cellular links a station sends about 26 GB a month, most of it repair
packets, which is over a 10 GB plan. The star would be 15. If bytes ever count for more than a tenth
of a second, the star and one repair packet instead of two are where to start.
