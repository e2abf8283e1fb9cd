# Bug 2520: an exercise's crest raised a real warning

**Found by** the test of random edits, once it judged the feed's own messages too.

**How it showed.** The river crested at 8,500 mm under an exercise's warning, and then stood at 5,950 mm. The settings became `Actual`, with a stage at 6,000 mm. The feed issued that stage, which no reading had reached since the edit.

**Cause.** Any standing warning let the readings from before an edit uphold a stage, even an exercise's.

**Fix.** Only a warning that binds the present status does.

**Test.** River 96 of `each_epoch_is_told_by_the_settings_of_its_time_whatever_is_edited`.
