# Bug 2345: a raised `notify_only` stage never ends after a change of datum

**Found by** an independent test of the notices.

**How it shows.** `Major` is told at 6,500 mm, and is then raised from 6,000 to 7,000 mm. The datum changes, and the river falls to its ordinary level. The duty officer never hears that it has fallen, against the runbook's table. It is new since 43e9945a.

**Cause.** `Turn::on` carries a stage to another datum only if the settings still state it as it was told. Otherwise it counts as never told.

**Fix.** None yet. To try: keep such a stage as told, and end it when the river is below the stage of that name on the new datum.

**Test.** `test_known_issue_a_raised_stage_ends_on_a_new_datum`, expected to fail.
