# Bug 2351: a crest from before an edit raises a standing public warning

**Found by** an independent test of the notices.

**How it shows.** Under a `Flood` warning the river crests at 5,500 mm and falls to 4,950 mm. `Major` is then lowered from 6,000 to 5,000 mm. The feed issues `Major`, which no reading has reached since the edit. Without the crest it repeats `Flood`. residents.md says that new stages raise no alert for the past. It was so before 43e9945a too.

**Cause.** `Given::update` leaves out the readings from before the edit only if no warning stands. Otherwise the hysteresis holds the old crest's new stage.

**Fix.** The readings from before the edit are left out if they would make the warning more severe than both the standing one and the later readings do.

**Test.** `test_nor_is_it_reached_by_a_crest_from_before_the_edit`.
