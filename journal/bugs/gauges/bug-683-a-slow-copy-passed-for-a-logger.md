# Bug 683: a recording that was copied slowly passed for a logger's file

**Found by** an independent test of the connectors.

**How it showed.** A day's recording was copied over each running trace in 10 s. Every epoch was missed from then on, also after a restart.

**Cause.** Any three growths made a logger.

**Fix.** Only growths in a row that keep near the clock's pace count.
Two cases have no fix, since a recording and a logger write the same bytes. Three rows that are added an hour ahead, at the clock's pace, give no level. A last line that is cut before the station first sees the file counts as it stands, unless `max_age_s` is set.

**Tests.** `a_recording_that_is_copied_slowly_stays_a_recording`.
