# Bug 59: as many lies as honest reports (open)

**Found by** the reviews of the last release.

**What happens.** If the lies are as many as the honest reports in hand, a reading can be up to the tolerance out of range. And liars can have an epoch signed that only two honest stations took part in.

**Why no rule mends it.** Let two stations be dead, and the other 28 be two camps of 14. The liars are the dead, or the low camp, or the high one. Every message is the same in all three runs:
`no_rule_is_exact_in_every_run…` compares their fingerprints. The first run is owed a reading, since silent liars must not block. So one of the other two is wrong.
With 14 dead, the same holds for "missed if 16 honest stations cannot be reached".

**Tries at refuting it.**

- *Remember who was right before.* The runs are the same in every earlier epoch too ([bug 8](bug-08-minority-of-lies.md)).
- *Wait longer.* The dead never come. For the living it does help, until the rest of the period is needed to sign past 14 spoilers.
- *Miss the epoch.* `--tolerance-mm 0` does, and is always exact. Two silent liars then block the reach: `without_a_tolerance_no_reading_is_wrong…`.

**What was not forced is fixed:** late reports ([bug 7](bug-07-late-reports.md)), and a minority of lies (bug 8). An even split goes to the side nearer the last readings.

**One part is a choice.** A station that was unheard for two epochs is not awaited, so its first report counts only if it is timely. Awaiting it would make every epoch among silent liars wait, which misses deadlines.

**Flagged gauges can count among the lies,** with under 22 reports. Take 16: seven flagged and two more read low, and seven read high. If only the high are honest, the reading must be high.
If the high are the only liars, it must be low, since 7 liars are outvoted on any network. If all are honest, beside 14 silent liars, a reading is owed. See [bug 67](bug-67-median-moved-onto-a-lie.md).
`flagged_gauges_do_not_help_two_lies_to_outvote_seven_honest_reports` is expected to fail.

**Tests,** in `in_range.rs`, expected to fail: `no_reading_is_out_of_range_though_the_lies_outnumber_the_honest_reports`, `two_radios_that_stall_for_half_a_period_move_no_reading`
and `an_epoch_is_missed_if_fewer_than_sixteen_honest_stations_can_be_reached`.
