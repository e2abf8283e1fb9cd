# Bug 2060: a fast clock loses or misdates a cut-off station's record

**Found by** an independent test of the core, beside the fixes of bugs 1920 and 1921.

**How it shows.** A seated station starts in an outage on a clock that is ahead, or its clock jumps ahead during the outage. It records a crest. Its link comes back, and its clock is set right.
After an error of an hour, as from a hardware clock in local time, the relay never gets the crest. After one of 12 s, the relay has the station's signed report of the crest 24 epochs late, when the river was calm again.
That breaks P123, P73 and P13. The limits in `docs/kept-reports.md` name only slow clocks, and levels from before the last start.

A step of an hour back during the outage loses the crest too. The node starts afresh, so that is the known case of a clock that starts before the last report, though nobody restarted anything.

**Cause.** In `crates/protocol/src/station/record.rs`, `date` moves an entry only forward, and only entries from before the first live report are kept in `undated`. `send` then drops each entry "from the future", and signs the others under their wrong dates.
Setting a fast clock right is a step back, so the node starts afresh and forgets `undated`, though the boot clock has run on.

**Fix to try.** Save the boot clock's time and the boot's id with each unsigned entry. Date it from those, in either direction, when three witnesses bear the clock out. An entry that moves back must stay after the last signed report. Move an entry from the future in place of dropping it.

**Test.** `interop/test_record_on_a_fast_clock.py` has five cases that are expected to fail, and a control.
