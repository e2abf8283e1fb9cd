# Fewer syncs, and none on the machine's thread

**The problem.** The daemon synced on the thread that runs the protocol, and every message waited for every earlier write. So a bid, an echo or an answer to one could wait for a disk, which the rules allow no time for.
A station synced three times an epoch, and a witness four. A witness also synced twice for each part that it saved or wiped: 120 times in a row for a resharing.

**The floor** for a station is one sync, the permit before its share (S4). For a witness it is the lock, the mark's copy, and the reading that it serves.
The rules and the safety argument are D1 to D4 in [the protocol](../../docs/protocol.md#d-disks).

| Change | By itself |
|---|---|
| A disk thread, and a table of what each message needs | No event waits for a sync. A station's sync runs during its wait for a rival |
| A new reading goes into the journal | A station: 3 syncs an epoch to 2. A witness: 4 to 3 |
| The next epoch is reserved with this epoch's proposal | A station: 2 to 1 |
| Parts in one file of wipeable sectors | A witness's syncs of parts and their directory, over a founding and a swap: 300 to 16 |
| Commits are padded to a page's end | A station's card, with `lazytime`: 175 MB a day to 134 |

Five syncs still lie on the way to a dam: the lock, the mark's copy, the station's permit, the witness's reading and the relay's. The station's is hidden while it takes under about Δ.

Real processes, one reach of 30, ten epochs, with each sync delayed by a preloaded library. Old and new alternated, before the padding. The machine was overloaded by other work, most in the first runs, so only large differences count.

| Delay | p50 before, ms | p50 after | Missed, before and after |
|---|--:|--:|--:|
| Stations, 500 ms | 1,808, 1,169, 1,244 | 1,644, 711, 752 | 0 and 0 of 30 |
| Witnesses, 200 ms, with a swap | 1,448, 1,081, 1,287 | 1,133, 943, 795 | 2 and 0 of 30 |
| All, 50 ms | 802, 515, 572 | 1,679, 588, 554 | 0 and 0 of 30 |

These runs show no gain at 50 ms, and none in a station's CPU: 14.3, 13.1 and 14.0 ms an epoch before, and 22.9, 13.1 and 14.3 after.

`scripts/bench-flash 360`, one run each:

| A station's card, a day | MB | Requests | Flushes |
|---|--:|--:|--:|
| Before | 474 | 141,000 | 84,000 |
| One sync | 297 | 68,000 | 44,000 |
| One sync, padded | 265 | 64,000 | 42,000 |
| One sync, `lazytime` | 175 | 48,000 | 24,000 |
| One sync, padded, `lazytime` | 134 | 50,000 | 24,000 |
| The floor: one page an epoch | 71 | 17,000 | 17,000 |

Without `lazytime`, ext4 commits its own journal every 5 s only to note the file's time of change.

**Rejected, by argument.**

- *Syncing the lock and the mark's copy at once.* A cut could keep the copy and lose the lock. If that befell two witnesses in one power cut, the epoch would need `basin recover`. The copy cannot be disregarded then, for a disk that was put back by one commit looks the same.
- *Naming the next epoch in a witness's mark ahead of time.* It has the same flaw.
- *A plain save of the next epoch.* Every quick restart would cost a station one more report. Hence the boot clock in D4. A station that comes back within the epoch on an emptied or old disk does lose that report, since its mark names the epoch.
- *Serving a station's reading only after the next epoch's sync.* Its stream would be a period late.

**Power cuts.** `interop/test_power_cuts.py` cuts real processes on real ext4. A trial of nine stations made 20 cuts in epochs and 17 in resharings, and lost nothing.
The check notices each of five kinds of sync left out: the stations' journals, the witnesses', the marks, the relay's archive, and secrets. A station and a witness of each of the six older fixtures survived a cut at every sync of their first start.

**A wrong guess: waiting is always safe.** A station passed a roster on only after its sync, while the echo no longer waited. So on a slow disk the roster lost its lead of Δ (A6),
and an honest witness could get an echo that it could not check. A reading of the list against the rules found that. A roster now waits only for a lock on the log.

**What went:** the rule that a witness wipes eight parts in each Δ, and the rule that no wake comes while a message waits for a write.

**Tests and judges that changed.**

- `k6_a_witness_wipes_a_pile_of_parts_a_few_at_a_time` is now `…_at_once`, and its safeguard is gone.
- `a5_c4_liars_gain_nothing_from_bids_that_straddle_the_deadline` demands a signed epoch, which it got only by luck: on 6 of 10 seeds with every message waiting for every write, and on 4 now. It keeps its 15 epochs, and has 15 more whose bids come sooner.
- The simulator holds a message only for the writes that it needs, and delays no wake. Its judge of A6 counts the wait from the echo, which now leaves at once. It still loses no write in a crash.
- Two tests in `scorecard_lies.rs` that take the saved epoch off a disk take the reservation too.
- In the store's tests, two assertions on `needs_sync` look at the files and the mark's flag, and the flipped bit is found by its record's contents.
