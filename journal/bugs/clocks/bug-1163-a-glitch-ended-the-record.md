# Bug 1163: a glitch of the clock ended a cut-off station's record

**Found by** an independent test of epochs and disks.

**How it showed.** The clock of a station that was cut off was an hour ahead for 10 s. The station saved nothing afterwards, and a crest was lost.

**Cause.** The record took an entry only if it was later than the newest, so one entry from the future barred all others.

**Fix.** An entry is compared with those of its own minute, and is put in order. Only a signed entry bars earlier ones. By reading, a clock that went back also erased the entry of each epoch that came again, so an unsigned sample now replaces only a lower one.

**Tests.** `a_glitch_of_the_clock_in_an_outage_loses_no_crest_before_or_after_it`.

**Cost.** While a clock is behind, the station now saves levels under that clock's dates, as it always did with an empty record.
