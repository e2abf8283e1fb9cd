# Bug 1832: a station that is put back drops the rest of its record

**Found by** a reading of the code against the promises.

**How it showed.** A disk from the end of an outage was put back after the station had reported again, and before it had sent the crest. The crest was lost. A disk that is put back while the station is still cut off, or after it has sent all, drops nothing.

**Cause.** The mark says only up to which epoch the lost disk has reported. An unsigned entry up to there may have a report of another level, and two would convict the station.

**The attempt that failed.** The commit "Try sending the entries that an old disk holds" sent whatever the disk had at the start. That saved the crest. But with a disk from a time when the clock was ahead, the station signed an epoch twice.

**Fix.** A station's mark names up to eight spans of epochs for which it has taken one level only. A live report, a second sample, and an entry that is moved or dropped for its date each strike their epoch. An entry inside a span is what the lost disk signed, if it signed any.
The spans follow the old fields, so an older mark reads as having none, and doubts everything as before.

One number, the last epoch that was sampled twice, would not do: the epoch in which the link comes back has both an entry and a live report, and lies after the whole outage.

**Cost and what is left.** A station's mark grows by 6 bytes, and by 10 for each span. A snapshot that puts the mark back too still costs the record: nothing then shows whether the clock was ahead.

**Test.** `a_station_that_is_put_back_sends_the_rest_of_its_record`, `an_old_disk_from_before_the_clock_went_back_makes_no_second_report` and `an_old_disk_from_the_time_of_a_fast_clock_makes_no_second_report` in `crates/adversary/tests/cut_off.rs`.
