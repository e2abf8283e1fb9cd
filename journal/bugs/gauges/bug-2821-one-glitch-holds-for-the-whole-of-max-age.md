# Bug 2821: one glitch holds for the whole of `max_age_s`

**Found by** an independent test of the fix of bug 2540, which caused it.

**How it shows.** A logger keeps only its newest row, and leaves out the last column of `seconds,level_mm,note`. It writes 1,000 mm, one glitch of 9,000 mm, and then 1,001 mm, 1,002 mm and so on.
The station reports 9,000 mm until `max_age_s` has passed, and then nothing until the next row. Before "Doubt a logger's short first row by the level before it", the next row ended the glitch. It still does if the rows have their note.

A rising river meets this below the gauge's zero: after -500 mm, the row of -60 mm is left out.
The fix admits this cost for a fivefold fall. A glitch makes such a fall on a calm river.

**Cause.** Each version of the file has only a first row, which `is_damaged` calls short beside its header. Leaving it out leaves the trace empty, so `read_a_loggers` keeps the glitch, and judges every later row by it.

**Fix to try.** Remember the width of the earlier level's row, and call a first row short only if it is narrower than that too.

**Test.** None. It showed in three runs of three with `basin gauge`.

**Open.** The fix of 2540 stays, since a cut first row takes only a power cut, and this takes a glitch at a logger with two rare habits.
