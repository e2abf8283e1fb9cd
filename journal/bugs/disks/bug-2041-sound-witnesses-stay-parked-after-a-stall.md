# Bug 2041: witnesses with a harmless slow disk park for others' stalls, and stay parked

**Found by** an independent test of the fix for [bug 1971](bug-1971-a-second-stall-left-a-witness-parked.md). **It is open.**

**How it showed.** Every sync of every witness took 6% of a period longer, and 16 reaches signed every epoch on time. The disks of two witnesses then stalled for 15 epochs, at about 0.8 periods a sync.
The other three, whose disks had not changed, parked "for lack of time on its disk". After the stall, one reach of 16 was on time. The rest had no reading for over 40 epochs in a row. That breaks P108.

| Period | A sync, in ms: before, in the stall, after | Whose disks stall | Afterwards |
|--:|---|---|---|
| 2 s | 120, 1,500, 120 | Two | One reach on time, for the 57 epochs watched |
| 5 s | 300, 4,000, 300 | Two | One reach on time, for the 34 epochs watched |
| 2 s | 250, 900, 250 | All, for 12 epochs | One to four reaches on time, for the 60 epochs watched. In another run nothing parked |
| 2 s | 0, 1,500, 0 | Two | All on time within four epochs |
| 2 s | 250, 900, 0 | All, for 12 epochs | All on time within three epochs |
| 2 s | 250 throughout | None | All on time |

**Causes, by the code** of `parking/disk.rs` and the witnesses' logs.

1. A reach counts against the disk if it is late beside a commit of over a tenth of a period, whoever has made it late. A commit of over a period does not count, so the stalled witnesses go on and the sound ones park.
2. A trial wakes every reach at once, and ends at the first review in which most are late. On a slow disk the first epoch after a waking is late. Trials lasted for a period and a half, and the reaches signed again just as they were parked.
3. Each failed trial adds 24 periods to the wait for the next. Two places leave almost nothing for turns.

**What to try.** Let a trial pass over each reach's first two or three epochs. Blame the disk only if its commits are clearly slower than in the last calm.

**Also seen.** A reach that two witnesses do not serve costs each of the others three times the CPU of one that signs, and a relay about five times. That stopped growing after 25 epochs.

**Test.** None yet, since the scene takes three minutes.
