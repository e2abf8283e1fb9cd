# Bug 2601: a reboot on a slow clock costs a crest of the outage

**Found by** an independent test of the core, beside the fix of [bug 2362](bug-2362-a-clock-that-is-set-right-merges-minutes.md).

**How it shows.** A cut-off station records a wave on a right clock, and loses power. It boots on a clock that shows that minute again, as one does that resumes from its last saved time. It records a second wave, in a later minute in truth.
Its clock is set right, and its link returns. The relay gets only the higher of the two crests, whichever came first. Both arrive after a reboot on a right clock, or a mere restart on the slow one. That breaks P123 and P13.

`docs/kept-reports.md` admits that a minute which is shown twice keeps one crest, but only among levels from before the last boot. Here a level of the present boot is lost too, which the boot clock could date.
The known issues name only levels that were taken on a wrong clock before the reboot. Every minute that the clock repeats is affected, which can be the whole record.

**Cause.** `keep` in `crates/protocol/src/station/record.rs` sets an entry apart only if it has a stamp by another clock. `load` drops the stamps of an earlier boot, so those entries count as rivals of the new ones.
A lower new level is not saved. A higher one displaces the old crest, and `date` then moves it to its true minute.

**Fix.** While nobody has borne the clock out, an entry without a stamp counts as one by another clock, so it is no rival. If it has the new level's very epoch, it stays, and the new level is saved with only its time by the boot clock.
`thin_out` merges a minute that was truly the same. It now drops an unsigned second entry that is not above the first, or a second reboot would send more levels under the slow clock's dates than before.

**Cost.** If the station reboots once more before it is in touch, it loses the levels that found their epoch taken, at most two in a minute. The levels of the neighbouring epochs stay.

**Test.** `both_crests_outlast_a_reboot_on_a_clock_that_repeats_the_record`, in the simulator. It replaces `interop/test_record_after_a_reboot.py`, which placed its waves by the wall clock and failed once on busy cores.
It has the same six scenes, each with the second crest just before, in and just after the first one's epoch. It also demands that every report has its true date.
