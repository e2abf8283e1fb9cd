# Bug 2521: a missed warning got its all clear by an old reading

**Found by** the test of random edits, once it judged all clears too.

**How it showed.** A missed warning's stage had been taken out. The relay was down when that warning ran out. At its start it posted an all clear that was dated by its last reading, at which the warning had still stood.

**Cause.** `FormerWarnings::all_clear` asked whether the warning stands now, and dated its answer by the newest reading.

**Fix.** It asks as of that reading.

**Test.** River 508 of `each_epoch_is_told_by_the_settings_of_its_time_whatever_is_edited`, which every run plays.
