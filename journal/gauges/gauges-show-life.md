# A gauge shows that it is alive

**The problem.** Three cases gave an old level as fresh: a frozen Modbus gauge without a counter, a logger that died before its
station saw it write, and a logger that wrote milliseconds. The last two came from guessing whose file a trace is. The guess used the
pace of growth, the length of the last line and a saved state, and had been mended in five bugs. An SDI-12 sensor that is read with
an `R` command had the first fault too, and nobody had listed it.

| Option | Result |
|---|---|
| Judge a gauge by the others | Rejected: liars could silence honest gauges |
| Believe a bare gauge only after its first change | The strictest. But `basin gauge` would print no level to somebody who is wiring a gauge on calm water |
| **Believe its first value for `max_age_s`, and remember a value on which it froze** | Chosen. A gauge that froze while its station was off passes for one `max_age_s`, once |
| Read a `trace` once, and never follow it | Rejected: a station that was given the wrong kind would report its first rows for ever, and rigs steer rivers by replacing traces |
| **A kind `logger`, and a `trace` that is read again and expires only if rows were added** | Chosen. It errs towards no report, and the reason names the remedy |

The default for a bare gauge is the minute that the scorecard already assumes. A longer one would keep more gauges reporting on
still water, but a flash flood rises by a metre in ten minutes. An epoch that is missed on still water moves no gate.

The guess is deleted: `Logger`, the intervals, the doubt about a cut level, and eight fields of state. What is left of it reads the
age that an earlier release stored, so that an upgraded station's dead logger still expires.

**What stays.** A file that is called a recording, and is really a dead logger's, is replayed. The station has been told that.
