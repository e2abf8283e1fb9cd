# Bug 2180: a station whose clock starts before its last report keeps no record

**Found by** a review of the known issues.

**How it showed.** A station without a clock battery lost power in an outage, and started in 1970 or at an old saved time. It kept no level until the clock had passed its last report, and a crest was lost.

**Cause.** An entry needs an epoch, and every epoch that the clock showed might already have had a report.

**Fix.** The station holds each minute's first and highest level with its time by the boot clock, and makes entries of them once others bear its clock out. To save them under a guessed date, just after the last report, was rejected: after a second power cut the station would sign levels for epochs in which the river stood elsewhere.

**Test.** `a_clock_that_starts_before_the_last_report_loses_no_crest` in `crates/adversary/tests/cut_off.rs`.

**Left.** The levels are in memory, so another restart loses them. After a reboot nothing could date them.
