# Bug 2745: any edit lowers a warning if two stages share a name

**Found by** an independent test of the dating of edits.

**How it shows.** Two stages are named `Major`, at 4,000 and 6,000 mm. The river has fallen from 6,500 to 5,950 mm, within the hysteresis. The title is edited, and the relay says that the river has fallen below the stage of 6.00 m. With two names the warning stands. That is new since 80cb47d6.

**Cause.** `covers` takes the first namesake, which is the lowest.

**Fix.** It takes the nearest namesake.

**Test.** `test_nor_does_it_if_two_stages_share_a_name`.
