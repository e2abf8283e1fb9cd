# Bug 1012: leavers that are lost just after a shrink can take the key along (open)

**Found by** a reading of the fix for bug 1000.

**How it showed.** Six stations shrank to three, and all six were destroyed before the new sharing was made. Three seats could be rebuilt, and the old sharing takes four shares.

**Cause.** An heir inherits by its seat, and a dropped seat is in no later roster. The window lasts from the leavers' last words, which count for three epochs, until the new sharing is confirmed.

**Why it is open.** No wait closes it, since a shrink below the old threshold always needs leavers to deal. Two cures were thought through, and neither was built.

- Leave a dropped share to a station that stays. That station then knows two shares of one sharing, which lowers the number of liars that the old size bears.
- Put the dropped seat back as a vacancy, and rebuild that. This is a growth without a sharing, which `resize_model.rs` does not cover. It looks sound, and is the one to model.

**Tests.** `known_issue_the_key_outlives_leavers_that_are_lost_between_a_shrink_and_its_sharing`.
