# A station doubts an unchecked gauge, and a logger's rows one by one

**The problem.** A wrong byte order and a logger that was called a `trace` gave false levels, unless a keeper looked. And a logger's file was all or nothing, so a power cut stopped the station. The options below were reasoned through, and only the chosen ones were built.

## Byte order

| Option | Result |
|---|---|
| Report nothing until a keeper has given the staff gauge's reading | Rejected: it silences every right station that was set up by hand, though 70% of a `u16`'s values and 97% of a radar's leave no doubt |
| Withhold each doubtful value for ever | Rejected: a right station would drop out at some levels of a flood |
| Count any value that is a level in one order only as a check | Rejected: a dry gauge's 40, below `valid`, is 10,240 when swapped, and the fault code 0x8000 is 128. Either would prove the wrong order |
| **Withhold doubtful values until a staff gauge, or a value that is nonsense in every other order, has checked it** | Chosen |

An unchecked station with a wrong order can still report a false level while the true value is outside `valid`. That saves no check, unless the true value is over twice the end of `valid` and no known code.
An upgraded station is known by the format of its data directory. Earlier releases saved no settings, so a change that is made during the upgrade itself goes unseen.

## A logger that is called a trace

| Option | Result |
|---|---|
| Take every file in Unix seconds for a logger's | Rejected: a recording with `trace_start_ms = 0` may be dated so, and its last row must hold |
| Let `basin join` refuse a `trace` | Rejected: the runbook's trial uses a fixed level, and a later edit of the configuration would escape |
| **Let `basin join` mark the station, and expire dated rows there** | Chosen. A station without the mark keeps the known issue |

## A row of an unusual width

| Option | Result |
|---|---|
| Take the usual width from the first 100 rows, and guess from the cells whether a level was cut or split | Built first. It missed a row that had run into the next (bug 1421), and silenced loggers whose width had changed (bug 1423) |
| Leave out every row of an unusual width | Rejected: a logger that writes its last column only now and then would lose many rows |
| Take the usual width from most of the five rows above, and believe an unusual row only near the last level | Built second. With two widths in turn every row was unusual, and one step of the river silenced the logger (bug 1640) |
| Believe every row that fits the header, as 0.3.0 did | Rejected: one power cut gives 34 mm for 3,410 mm (bug 1306) |
| **Doubt a row only if it is narrower or wider than all five rows above, and its level shows damage** | Chosen. A cut or a split takes nine tenths of a level, which a river seldom does. A doubted row makes its own width usual, so the doubt cannot last. The price is that a second damaged row within five counts |

Seeded tests draw loggers' habits, and compare each row with the same file read as a recording. They found three more lines that passed for headers. A torn header that runs into a row is now known by the row's Unix time. Two rows that run together and end in both columns' names still look like a new header.

## A line that names a column

| Option | Result |
|---|---|
| Judge the line by its looks | Built twice. Each guess overlooked a header or silenced a logger (bugs 1641, 1885, 1982 and 1983) |
| Let every such line that is no sound row end the header above | Rejected: it gives no false level, but one power cut silences a station until the next header |
| **Let it end the header above, unless the lines around it show that it is none** | Chosen. Doubt costs reports. The evidence is the header above and the next row, and traces.md lists it |

## A time that goes backwards

Either the earlier rows or the new one is wrong. To leave out the new one would let one row that is dated next year block all that follow. To keep both would bring the rows of a fast clock due an hour later, as fresh. So the new row voids those dated after it, and a wrong one costs the time until the next row.
