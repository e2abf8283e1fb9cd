# Bug 2345: a raised `notify_only` stage never ends after a change of datum

**Found by** an independent test of the notices.

**How it shows.** `Major` is told at 6,500 mm, and is then raised from 6,000 to 7,000 mm. The datum changes, and the river falls to its ordinary level. The duty officer never hears that it has fallen, against the runbook's table. It is new since 43e9945a.

**Cause.** `Turn::on` carries a stage to another datum only if the settings still state it as it was told. Otherwise it counts as never told.

**Fix.** A told stage that has been raised since goes over to the new datum too, as far below the stage of its name as it was on the old one.

**Test.** `test_a_raised_stage_ends_on_a_new_datum`.
