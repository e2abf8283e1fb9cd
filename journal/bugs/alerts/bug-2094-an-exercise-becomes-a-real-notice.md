# Bug 2094: the end of an exercise posts a real notice of an extreme flood

**Found by** an independent test of the notices.

**How it shows.** For an exercise, the `notify_only` stage is lowered from 6,000 to 600 mm, with the status `Exercise`. One edit puts the level and `Actual` back. The duty officer gets a notice that is `Actual`, `Extreme` and not superseded: "the river has reached the Major stage of 6.00 m … It stood at 1.00 m". The next reading posts "fallen below". That breaks N42. A public stage gives no such warning, and neither does a trial stage with a name of its own.

**Cause.** `Teller::observe` holds a stage that was set higher by `Turn::said`, whatever that turn's status. The change of status then makes the held stage news.

**Fix.** Only a stage that was [told with the present status](../../relays/settings-in-force.md) stands at its former level.

**Test.** `test_an_exercise_with_a_lowered_stage_causes_no_real_notice`.
