# Bug 26: a dam forgets its alarm, and a serial gauge's late answer is taken

**Found by** the reviews of the last release.

**How it showed.** Both were found by reading, and both reproduced. A dam whose disk was full at a conflict had no alarm after a restart. After a restart, or an answer from another unit, a station took an earlier question's level.

**Cause.** The evidence file is the alarm's only memory, and was tried once. Only a timeout made the station let a late answer pass.

**Fix.** A dam that cannot write the evidence leaves an empty file, which keeps the alarm, and tries again every second. On a serial line, the first sample, and the one after any question that was not properly answered, ask nothing.

**Tests.** `test_a_full_disk_does_not_make_a_dam_forget_the_alarm` and `test_evidence_that_cannot_be_written_…` (`interop/test_dam.py`); `test_a_late_answer_is_not_taken_after_…` (two, `interop/test_sensor.py`). All four were seen to fail without the fix.

**Cost.** A station with a serial gauge reports one epoch later after a start or a garbled answer.

**Left.** A dam that can write nothing at all, from the conflict until it stops, cannot remember. It does not start again until it can write, and its log has the evidence.
