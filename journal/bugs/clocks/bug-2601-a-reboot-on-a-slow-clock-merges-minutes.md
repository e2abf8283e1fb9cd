# Bug 2601: a reboot on a slow clock costs a crest of the outage (open)

**Found by** an independent test of the core, beside the fix of [bug 2362](bug-2362-a-clock-that-is-set-right-merges-minutes.md).

**How it shows.** A cut-off station records a wave on a right clock, and loses power. It boots on a clock that shows that minute again, as one does that resumes from its last saved time. It records a second wave, in a later minute in truth.
Its clock is set right, and its link returns. The relay gets only the higher of the two crests, whichever came first. Both arrive after a reboot on a right clock, or a mere restart on the slow one. That breaks P123 and P13.

`docs/kept-reports.md` admits that a minute which is shown twice keeps one crest, but only among levels from before the last boot. Here a level of the present boot is lost too, which the boot clock could date.
The known issues name only levels that were taken on a wrong clock before the reboot. Every minute that the clock repeats is affected, which can be the whole record.

**Cause.** `keep` in `crates/protocol/src/station/record.rs` sets an entry apart only if it has a stamp by another clock. `load` drops the stamps of an earlier boot, so those entries count as rivals of the new ones.
A lower new level is not saved. A higher one displaces the old crest, and `date` then moves it to its true minute.

**Fix to try.** While nobody has borne the clock out, treat every unsigned entry without a stamp of this boot as apart. `thin_out` already merges a minute that was truly the same.

**Test.** `interop/test_record_after_a_reboot.py` has two expected failures, and four controls. It gives the station another boot's id in a mount namespace.
