# An expiry for each step

**The problem.** A new list cancels the last, so it repeats that list's unfinished steps, and it had to last as long as those. A command's own steps then lived for days if the command died.
A second process, the deputy, held a signed withdrawal for that case, but it died with the machine.

**The choice.** A step may state its own expiry. The list's expiry is the default, and is also that of its `retire`. The deputy is deleted.
A killed command's steps now stay until its `--timeout-s` has run out, where the deputy took them back within seconds.

**The trap.** May a step go on once the step that it follows has lapsed?

| Rule | Result |
|---|---|
| No, it lapses too | A dead command would take earlier orders with it, such as a change of key, which follows every step |
| Yes, by the clock | A calibration could become ready with no record before it, and its notice (O11) is worked out from the last record |
| Yes, once a record is dated after the lapse | Chosen. A leader proposes an empty record, which also ends any hidden lock on the lapsed step |

**The format.** Lists are stored and signed as they were encoded, and the encoding has no optional fields. A flag of `Conditions` is now read as an enum, whose first two variants have the flag's bytes.
