# Backlogs behind new readings

**The problem.** After an outage of a day, 32 reaches on five witnesses that shared one core lost about 70% of their readings for over two minutes ([bug 1780](../bugs/history/bug-1780-backlog-crowds-out-readings.md)).

## Blank pages

Only the last of these was built.

| Option | Verdict |
|---|---|
| A rate for the whole witness, divided among its reaches | An idle witness with one backlog among 834 reaches would crawl |
| Calls and replies on the bulk lane | The coordinator's timers would still fire on time. It would repeat its calls and blame stations for the witness's own delay |
| Take a page up only when the threads are idle | Taking up is cheap and the replies are dear. Hundreds would begin before the first reply came |
| Timers and replies both wait for a bulk turn (`Event::Backlog`) | Chosen. It uses L1's class as it is, changes no message, and keeps an idle witness's pace of 32 pages a period |

Only the leader and the next witness take a page up, where all five did in turn. If both are down, that period signs no page, where it signed about eight.
Stations' kept reports and fetched history were bulk messages already.

## The wrong guess

The pages were taken for the whole cause. With them mended, the scene was no better. A profile by thread showed three fifths of each witness's processor in its answers to the relays.
Those are outside the pool, and the relays ask most when epochs are late. So a witness's `http-bulk` threads now have a niceness of 9, which is an eighth of another thread's weight.
[An earlier entry](../relays/crowds-apart-from-dams.md) argued against that for relays, because the threads hold the archive's locks. Relays keep one priority.

One run each. The witnesses were 30 to 38% busy in calm, and the places were still set by the old controller.

| With | Late or lost, from the 6th epoch | On time in the 10th | `http-bulk`, of a witness's processor |
|---|--:|--:|--:|
| Pages as bulk work | 344 of 448 | 7 of 32 | 45% |
| And the relay's bounds, and the search by runs | 198 of 224 | 5 | 48% |
| And the niceness | 65 of 160 | 19 | 17% |
| And a quiet wait for reports, and `status` in place of a refused `latest` | 50 of 256 | 21 | 17% |

In the last run every reach was on time from the 13th epoch on, on a full core, while pages were signed at about five a period for each reach.

## What stands in the way

The first epochs after the start. The witnesses fall behind while they greet and close the outage, park about half of the reaches, and take eight epochs to wake them.
A relay also asks each witness for the outage's reports 40 epochs at a time, which is 432 questions for each reach and day.
