# Bug 2343: a slow clock at the start lets an edit hide a missed flood

**Found by** an independent test of the notices.

**How it shows.** A relay misses a `Major` crest, and `Major` is then raised above it. The relay starts with its clock an hour slow, and hears no witness for 8 s, as after a power cut. The agency never hears of the crest, though the clock is then put right. With a right clock it does. That breaks P131 and the runbook's rule for an edit during an absence.

**Cause.** `Watcher::tell` dates the edition by the clock, or just after the newest epoch that the relay holds. `redate_to` mends only a date that is ahead.

**Fix.** The date of a new edition is provisional until the witnesses have told the time. The relay then counts back by its uptime, and walks the past again if the date was too early. A relay that is restarted or reloaded before that keeps the early date.

**Test.** `test_a_missed_flood_is_told_after_a_slow_clock`.
