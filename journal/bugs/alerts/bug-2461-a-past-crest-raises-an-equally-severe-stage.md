# Bug 2461: a crest from before an edit raises an equally severe stage

**Found by** an independent test of the fixes of warnings after edits.

**How it shows.** `Major` and `Disaster` are both `Extreme`. Under `Major` the river crests at 7,500 mm and falls to 6,950 mm. `Disaster` is then lowered from 8,000 to 7,000 mm, and the feed issues it. Without the crest it does not. This is what is left of bug 2351.

**Cause.** `Given::update` compares severities, and two stages may have the same.

**Fix.** Readings from before an edit uphold an equally severe stage only if it is no higher than the standing warning's namesake, or than that warning's level if it has none (`covers`).

**Test.** `test_a_past_crest_raises_no_equally_severe_stage`.
