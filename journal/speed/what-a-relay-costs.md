# What a relay costs

**The problem.** A relay took 8 to 10 ms of CPU for one epoch of a reach, where the floor is 0.9 and the target was a quarter of release `433fbe22`'s.
On separate machines, while 1,000 reaches were founded, it spent 3.3 cores in `connect` and ran out of ports.

**The result is 42% of that release's CPU with real witnesses, and 66% with stand-ins whose rivers have all just flooded. The target is missed.**

## Measurements

Several relays followed the same witnesses at the same time, on two shared cores of a busy virtual EPYC, with data on tmpfs. Each row has three spans, of 20 s or 10 s.
A quick build has `opt-level = 2` and no LTO, and is slower than a release build. Compare only within a run.

| Run | Relay | ms for an epoch of a reach | Context switches |
|---|---|---|---|
| 16 reaches of `scripts/bench-overload`, five witnesses | `433fbe22`, release build | 10.6, 10.4, 10.6 | 133 to 137 |
| | Before these changes, quick build | 10.0, 9.8, 10.4 | 113 to 119 |
| | With changes 1 to 4, quick build | 5.8, 5.8, 6.0 | 58 to 67 |
| The same again | `433fbe22` | 8.1, 8.5, 9.9 | 104 to 112 |
| | With changes 1 to 6, quick build | 4.5, 4.6, 4.8 | 31 to 40 |
| The same again | `433fbe22` | 7.8, 7.2, 9.1 | 103 to 119 |
| | With all, release build | 3.4, 3.2, 3.6 | 31 to 38 |
| 200 reaches of `mock_witnesses`, four witnesses | `433fbe22` | 5.5, 5.5, 6.0 | 68 to 87 |
| | With all, release build | 3.6, 3.7, 3.8 | 33 to 59 |
| 150 such reaches, on a machine with a load of 800 | `433fbe22` | 6.5, 7.3, 7.8 | 73 to 83 |
| | With changes 1, 2, 3 and 5, quick build | 5.9, 6.9, 6.8 | 34 to 59 |
| | With changes 1 to 6, quick build | 6.3, 7.6, 7.4 | 39 to 66 |

The stand-ins hand over all 30 reports at once and make no status, so the old relay is cheaper with them too. The last run showed no gain from changes 4 and 6, and its profile led to change 7.
The changes were measured in these groups, and **not each by itself.** With 200 reaches the relay's resident memory rose from 160 to 235 MiB. The tables of change 4 explain 30 MiB, and idle connections perhaps 25.

## The changes

1. **Reports that come together are one chunk, and are taken at once.** Each had been an HTTP chunk, and a hand-over between two tasks.
2. **`/v1/notices`.** The relay had asked each witness about each reach every period for late reports, and every 10 s for a signed status. One question to a witness now says which reaches are worth asking about.
3. **Fewer timers, on a shared beat.** About 100 timers fired in an epoch of a reach. One review now tells the other tasks what is lacking, and most remaining timers of all reaches fire together. Nothing wakes a disk thread to find that there is nothing to save.
4. **Tables for the stations' keys.** A check takes about 150 operations on points, where it took about 330, and the key is not decompressed again. It costs 5 KB a station.
5. **A new epoch's reports and its scale need no disk thread.**
6. **A calm reach's alerts rest** from a judged reading until the next tick or report.
7. **Alerts are copied only when they change.** With full feeds, copying, freeing and hashing them each second was about 30% of the profile.

Two more changes are for reaches that do not sign. Neither has been measured.

- Before a founding, the relay had asked all 30 stations for rosters in each period, and opened its silent streams again every 11 s. It also kept only 16 of 256 connections to a witness. It now keeps them all, and keeps a stream while the notices call the reach keyless.
- After a deadline, it gives a live stream 750 ms to bring the outcome before it asks. It asks for an overdue page less often while no reading is signed.

## What was not done, and why

| Option | Why not |
|---|---|
| The usual batch check, a random sum of the equations | It passes signatures that `openssl` refuses, and one forgery makes it check every report again |
| Reports from one witness, and from the others only those that are missing | A lying witness could then delay a bracket by a timeout and a round trip. Parsing all five copies is 3% of the profile |
| A new event for an epoch's reports | One chunk gave the same hand-over with no new format, and serves dams too |
| Tables twice as large | They would save a fifth of the check, for another 150 KB a reach |
| One thread for following | It would save some wake-ups, but a few reads of the disk still happen there, and one that hung would stop every reach |
| One stream for all of a witness's reaches | Not built. A relay of 1,000 reaches still holds 5,000 streams |

In the last profile, taking and checking reports is a third, and parking and waking threads about a quarter. The next step is to give one task all the streams of a reach, and to take readings without a disk thread.
