# The bugs' scripts on 0.4.0

Each independent test leaves a script that shows its bug on real processes. The scripts are kept outside this repository, in one set for the bugs of 0.3.0 and one for those of earlier releases.
All 238 were run once on the release programs of "Record the strategies that do not break the outnumbered scene", on four cores of a busy machine.

| Set | Scripts | Right | Right once adapted | Wrong | Not judged |
|---|--:|--:|--:|--:|--:|
| The bugs of 0.3.0 | 88 | 85 | 1 | 1 | 1 |
| Earlier bugs | 150 | 122 | 26 | 2 | 0 |

No failure was traced to a regression. The controls were run only where this page says so.

## Wrong

| Script | What happened | Why |
|---|---|---|
| `epochs/04`, of 0.3.0 | The first reading after 120 days took 89 s, and 81 s in a second run | A known issue, whose figure is 47 s |
| `epochs/06`, earlier | Two readings were signed beside three lying witnesses of four | A known issue, beyond the fault limits |
| `calibrated/03`, earlier, once adapted | A refit in three lists hid a flood, in 2 of 2 runs. Its control was right | [Bug 2581](../bugs/alerts/bug-2581-tables-in-several-lists-move-a-stage-untold.md). The script had stopped before its trigger since 0.3.0 |

## Not judged

`limits/03` lost 308 and 345 of 448 readings after an outage of a day, which is as bad as [bug 1780](../bugs/history/bug-1780-backlog-crowds-out-readings.md) was. But its control, with an outage of a minute, lost 345 too, and `b1f71a11` lost 306.
The witnesses took 37 to 42% of their core in calm, where the script expects 20%, and other work shared that core. So the backlog is not the cause here. It is open whether witnesses that busy recover within 20 epochs of a restart on a quiet machine.

Four scripts failed while the four cores were full, and were right with less beside them. They are counted as right.

| Script | On full cores | With less beside it |
|---|---|---|
| `limits/06` | A dark reach sent 3,166 KB a second. The relays may still have been copying the outage | 59 KB, by a copy that would have measured again |
| `limits/07` | 7 of 240 readings were late | None was |
| `limits/09` | A reach had no first reading in 90 s | All 20 floods were warned of |
| `connectors/08`, earlier | At most two stations scored a page | All 30 did, and no gauge was flagged as drifting |

## Adapted

Each copy keeps its script's demand. All are of the earlier set, but for the last row.

| Scripts | What had changed | The copy |
|---|---|---|
| `calibrated/01`, `02` | A new datum needs its flood stages | Gives the corrected zero a new datum, and states the stages that the refusal suggests |
| `calibrated/03` | The same | Also sets the stage to what each list says that its water will read |
| `clients/01`, `11`, `28`, `leads/01` | The same | Ran once with the relays excused, and once with the stages stated |
| `connectors/14`, `leads/07` | The same | Excuses the relay |
| `operator/04`, `07`, `08`, `10`, `11`, `12`, `14`, `17`, `disaster/01` | A new charter takes five witnesses | Has five. The last also orders rebuilds in place of swaps |
| `leads/08` | `w5` is now a founder | Names `w6` and `w7` |
| `clients/04` | Both relays got the same signature of all 9 readings that had two | Lets one relay reach only the holders of the other signature |
| `clients/22` | A history has more columns | Takes them |
| `connectors/10`, `17` | A dam needs reports, and an answer to its challenge | Uses the mock source of `interop/` |
| `connectors/21` | A Modbus gauge's byte order must be checked | Checks it first |
| `disks/08`, `operator/05` | A witness may not copy at a rate of 0 | Sets a byte a second |
| `disks/22` | The spare locks are in the log of marks | Blocks that log. The witness refuses to start, and names the file |
| `operator/10`, of 0.3.0 | It needs the program of 0.2.0 | Upgrades from 0.3.0, and changes the files' owner while that runs |

`connectors/09` is right, but uses the old mock source too, so its dam never has a level. It shows only that the dam's memory is bounded.
