# Bug 1832: a station that is put back drops the rest of its record (open)

**Found by** a reading of the code against the promises.

**How it showed.** A disk from the end of an outage was put back after the station had reported again, and before it had sent the crest. The crest was lost. A disk that is put back while the station is still cut off, or after it has sent all, drops nothing.

**Cause.** The mark says only up to which epoch the lost disk has reported. An unsigned entry up to there may have a report of another level, and two would convict the station.

**The attempt that failed.** The commit "Try sending the entries that an old disk holds" sent whatever the disk had at the start. That saved the crest. But with a disk from a time when the clock was ahead, the station signed an epoch twice. A safe rule needs the mark to say which epochs were ever sampled twice, which is a new format of the mark and was not built.

**Test.** `known_issue_a_station_that_is_put_back_sends_the_rest_of_its_record` and `an_old_disk_from_the_time_of_a_fast_clock_makes_no_second_report` in `crates/adversary/tests/cut_off.rs`.
