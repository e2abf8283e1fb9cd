# A gauge is checked by its keeper, and a restart revives nothing

**The problem.** Every start gave a gauge without a counter a new `max_age_s`, so one that froze while its station was off reported an old level. A restart also revived a dead logger whose file was called a `trace`. And nothing told a wrong byte order from a right one.

## Frozen gauges

| Option | Result |
|---|---|
| Believe a bare gauge only after its first change | Rejected: a new station on calm water would report nothing, and an upgrade would silence a whole still reservoir |
| Save the last value, and wait if the first one after a start is the same | Rejected: a gauge may move once more and then freeze |
| **Save the time of the last change, and believe a gauge without one only at the station's very first sample** | Chosen. A quick restart costs no report, and a long one earns no time |

The saved time may be too early, which is safe. So it is written at most every 15 s, or every quarter of a shorter `max_age_s`, and never synced. Modbus had a check of its own for a counter that must move every epoch. That is now the same rule without a maximum age.

## Byte order

1,036 with its bytes swapped is 3,076. If only the configured order gives a level inside `valid`, nobody needs to be asked. Otherwise `basin join` demands the staff gauge's reading.
To demand that of every station, or at every start, would have broken configurations that are right. So a station that was set up by hand, or before its gauge was wired, is unchecked until its keeper runs `basin gauge --staff-mm`. [That was later mended](real-loggers-and-unchecked-gauges.md).

## A logger's file that is called a recording

A station that sees rows added as their time comes now saves a checksum of the rows so far. After a restart, a file that begins with those rows still expires, and any other is a recording again.
For a while one added row was enough. That broke the contract for whoever extends a recording by hand: every station fell silent a minute after the row, and a restart did not help.
It again takes two additions, or three that are dated in the future, as in the release before.
A logger that died before the station saw it write twice leaves the very bytes of a recording, whose last row must hold for ever.
