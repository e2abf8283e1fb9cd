# Bug 340: a mistyped stage at one relay ended a real warning

**Found by** a review of the documented limits.

**How it showed.** With one stage raised at one relay, "Major flood" was ended for up to 30 minutes.

**Cause.** Any message with a fresh reading could end a warning of other settings.

**Fix.** It must be as severe, or the river must be below the stage of that warning. No all clear is given while such a warning stands. Severity alone was the first proposal, but it leaves the warning standing after the flood.
A warning on another datum cannot be compared, and is ended as before.

**Tests.** `higher_stages_end_no_warning_until_the_river_falls_or_they_are_undone`, which replaces the test that demanded the old behaviour, and `a_false_alarm_whose_stages_are_corrected_expires_and_then_gets_its_all_clear`.

**Cost.** A false alarm whose stage is corrected stands until it expires, for 90 minutes at most.
