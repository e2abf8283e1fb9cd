# Bug 2060: a fast clock loses or misdates a cut-off station's record

**Found by** an independent test of the core, beside the fixes of bugs 1920 and 1921.

**How it shows.** A seated station starts in an outage on a clock that is ahead, or its clock jumps ahead during the outage. It records a crest. Its link comes back, and its clock is set right.
After an error of an hour, as from a hardware clock in local time, the relay never gets the crest. After one of 12 s, the relay has the station's signed report of the crest 24 epochs late, when the river was calm again.
That breaks P123, P73 and P13. The limits in `docs/kept-reports.md` name only slow clocks, and levels from before the last start.

A step of an hour back during the outage loses the crest too. The node starts afresh, so that is the known case of a clock that starts before the last report, though nobody restarted anything.

**Cause.** In `crates/protocol/src/station/record.rs`, `date` moves an entry only forward, and only entries from before the first live report are kept in `undated`. `send` then drops each entry "from the future", and signs the others under their wrong dates.
Setting a fast clock right is a step back, so the node starts afresh and forgets `undated`, though the boot clock has run on.

**Fix.** Each unsigned entry is saved with a stamp: its time by the boot clock, the kernel's id of that boot, and the station's last report until then. When others bear the clock out, the stamps of this boot correct the dates, and are erased before anything is signed. A second correction could otherwise move an entry to an epoch that has been sent.

The two directions differ. A pause that stops the boot clock can only make an entry seem later than it was, so a move back is always right, and stops after the stamp's last report. A move forward is still made only for entries from before the first report of their run.
A station that has left also took a record that was dated after its seat for none at all. It now waits for the witnesses' time. The step back of an hour is [bug 2180](bug-2180-a-reset-clock-saves-no-record.md).

**Cost.** A stamp adds about 15 bytes to an entry, and each hour of the record is written once more after the outage.

**Left.** After a reboot nothing can date the earlier entries. An error of under three periods is not corrected.

**Test.** `interop/test_record_on_a_fast_clock.py`, and `crates/adversary/tests/cut_off/fast_clocks.rs`.
