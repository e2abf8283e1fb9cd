# A flat profile, and a tenth off it

**The problem.** Epochs are lost where a witness runs out of CPU. It spent 13 ms on an epoch of a reach in calm and 18 after the faults, against [a floor of 5](where-the-time-goes.md).

**The result.** Four small changes save 5%, and huge pages 6%, which makes 11 to 12% together. **The floor is still over twice as low.** Nothing that is left has more than a tenth of the profile, but for checks that are all needed.

## How it was measured

All runs shared four cores of a crowded virtual Xeon, some of them with a compiler. That holds 24 reaches of 30 at a period of 5 s: with 64, the founding stuck at 39.
An epoch took the same build 17 to 26 ms, by what the neighbours did. So the five witnesses ran different builds side by side, and changed places from run to run. Two of one build then differ by 3% at most.

```sh
scripts/bench-overload --reaches 24 --lying-reaches 12 --processes 10 --warm-up 2 --calm-epochs 8 --power-cut --epochs 6 --times
```

The builds are release builds without LTO, with data on tmpfs. Both are from before the wait for reports was made quiet. Huge pages were turned on by hand, since 24 reaches do not get them.

| A witness's CPU ms for an epoch of a reach | Run | Before | Four changes | Huge pages | Both |
|---|--:|--:|--:|--:|--:|
| Calm | 1 | 24.8, 25.0 | 23.8 | 23.6 | 22.2 |
| | 2 | 25.4, 25.0 | 23.7 | 23.5 | 21.9 |
| | 3 | 26.5, 26.5 | 25.2 | 24.8 | 23.5 |
| Three epochs after the cut and a witness's death | 1 | 36.9, 36.3 | 34.7 | 33.6 | |
| | 2 | 39.2 | 38.0 | 37.2 | 34.5 |
| | 3 | 46.2, 46.3 | | 43.1 | 41.7 |
| The six after those | 1 | 30.3, 29.6 | 28.8 | 27.8 | |
| | 2 | 36.1 | 34.5 | 34.3 | 32.1 |
| | 3 | 40.9, 41.3 | | 38.6 | 37.5 |

An empty cell is the witness that died. No owed epoch was late, and no answer was wrong. An earlier run showed twice these gains, but a stray witness of another run was alive in it.

## The profile

These are shares of a witness's samples in calm, before the changes, from `perf record --call-graph dwarf`. The last two rows overlap the others.

| | % |
|---|--:|
| Checking 30 reports, two thirds of that in batches | 7 |
| Checking the witnesses' views, bids and votes | 5 |
| The rest of the machine | 29 |
| Reading packets and opening them | 7 |
| Sealing and sending, and the transport's timers | 11 |
| The pool, half of it going to sleep and waking | 12 |
| The rest of a turn | 12 |
| HTTP, streams and upkeep | 15 |
| Commits, on tmpfs | 1 |
| The allocator | 9 to 11 |
| Searches of B-trees | 4.5 |

**No check repeats.** A report that comes again in a view, a bid or a lock is compared with the one that is held.

## The changes

The four small ones were timed only together. What each could gain by itself is its share of the profile before.

| Change | Its share | Verdict |
|---|--:|---|
| An epoch's reports are one sorted list, and not a tree with a block for each author. A witness has a dozen such sets | About 3% | Kept |
| A report that only joins a batch no longer makes the witness work out whether it may vote, and what is due | About 2% | Kept |
| A value is encoded into 128 bytes, and not into a buffer that grows from nothing | Under 1% | Kept |
| Reaches look for reports to save at eight shared moments a second, and not each at its own | The server's first thread fell from 5.3% to 2.9 | Kept |
| Huge pages, by glibc's `hugetlb` and a `top_pad` of a whole arena | 5 to 8% in the table | Kept, for a witness of 100 reaches with memory to spare |
| glibc with `tcache_count=200` and no fast bins | 1%, in one run, and nothing on top of huge pages | Not taken |

**Huge pages cost memory.** They were [refused before](the-price-of-a-turn.md) because stations run the same program. A witness can ask for them alone by starting itself again.
With 260 reaches of four stations, at a period of 10 s on ext4, three witnesses that had done so took 12.6 to 12.7 ms. The two beside them took 13.3 and 13.4. They held 525 to 584 MiB against 245, since a padded arena gives nothing back. That is one run, and **834 full reaches were not tried.**

## Measured, and left

- **A relay's sync of each epoch's reports** took 0.7 ms at the median and 3.2 at most, in 60 syncs for 24 reaches on ext4. Saving and syncing them took 0.4 ms of CPU at most for an epoch, of the relay's 8.3.
- **A relay whose witnesses are all gone is busy.** With 260 reaches it dialled 17,400 times a second, on 2.2 cores. A source that refuses is asked again after 200 ms for each reach that lacks a recent epoch. A rest that doubles up to a second would end most of that.
- **A relay that follows and catches up** spends a fifth of its time on the reports' signatures, and nothing else stands out.
- **With 260 reaches** commits take 8% of a witness on ext4, and the pool 6%. In ten seconds no commit needed a thread beyond the lasting 16. A round of receipts, which asks each relay for each reach, took 5% of the ten seconds that it fell into.
- **After the faults** the machine's wakes grow from 9% to a fifth, mostly in reaches that cannot sign. Every reach also looks for the dead witness's route every 2 s, for about 1%.
- **A station** spends over a third of its time on the proposal's and the permit's signatures.
- Fat LTO and profile-guided builds were not tried. Nor were batches of the witnesses' own signatures, which could save 2%.

## Wrong guesses

- That a build could be compared with four copies of another beside it. The four shared their program's pages, and so the processor's caches, and the faster build looked 13% slower. Each witness needs its own copy of the file.
- That a basin could be started again for each run. It then copies what it has missed, at up to three times the packets.
