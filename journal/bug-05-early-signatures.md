# Bug 5: signatures for a time that had not come

**Found by** the reviews of the last release.

**How it showed.** An honest station's clock was five minutes ahead for two seconds. A lying witness kept its report, and brought it out in that epoch beside 14 lies: 1,014 mm was
signed with the river at 6,014. A witness's early prevote for `missed` became, in the same way, part of a lock that denied a signed epoch.

**Cause.** A node signed for whatever time its wall clock showed. The simulator's judge hid it, by excusing a clock for every epoch that it had shown.

**Fix.** Rules T1 and T2, in `protocol/src/clocks.rs`. A station signs at most two epochs beyond what an outcome, a record or two witnesses prove. A witness votes at most a period
ahead of 15 stations and of a quorum of witnesses. The judge's excuse is gone.

Two earlier tries had the station carry an outcome forward by its monotonic clock. Drift moves that clock too, so a station now carries nothing forward, and asks the witnesses when no outcomes come.

**Tests.** `adversary/tests/clocks/early_reports.rs` (a step, a start, a drift), `early_prevotes.rs`, and `a1_a_report_that_a_fast_clock_signed_long_ago_is_no_fifteenth_lie`.

**Cost.** The wire changes: a position is 7 bytes longer, and `Time` is a new message, sent only while outcomes are late. A station that starts in an outage may sit out one more epoch, within the contract's two.

**Left.** A report can still be two epochs early. The station is out for those by the contract. To know that an epoch has begun, it would have to wait for the witnesses at each tick.
`t1_a_clock_that_is_a_little_ahead_signs_no_report_before_its_epoch` is expected to fail.

**Found later,** by a reviewer of this fix. A clock that stepped into the next epoch and back made its station report that epoch twice, which convicts it.
A station now also saves the epoch if its wall clock has gained over Δ on the monotonic one since its last report. That costs one sync after such a step.
Test: `a1_a_clock_that_steps_into_the_next_epoch_and_back_reports_no_epoch_twice`. It has since come to save every epoch: see [bug 23](bug-23-false-verdicts.md).

**What is left can be mended, but not by a rule of the station's.** A station whose clock has drifted ahead hears the same before its tick as a right one whose links have just become slower.
So whatever lets the right one report at its tick lets the other report early. A check of the monotonic clock would catch the step in the test, but not a drift, and so was not made.

A report would have to wait for two witnesses' words that this very epoch has begun. Since [bug 94](bug-94-held-stations.md) such words are signed, and can be passed on. But liars could give them to two stations alone,
so the views must wait for the proof to reach the rest: 1½Δ more in the timetable, and a round of signed words in every epoch. That has not been built.

Beside 14 liars and 15 timely honest stations, the harm is bounded by the early report itself. The reading is at worst the level that an honest gauge showed two periods before.
