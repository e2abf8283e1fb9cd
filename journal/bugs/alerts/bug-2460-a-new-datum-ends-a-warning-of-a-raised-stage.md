# Bug 2460: a new datum ends the warning of a raised stage

**Found by** an independent test of the fixes of warnings after edits.

**How it shows.** The river stands at 6,500 mm under a `Major` warning. That stage is raised from 6,000 to 7,000 mm, and the warning rightly stands. The reach then gets a new datum, and the relay gives an all clear, though the river has not moved. That is so in the feed, and for a missed warning that only the agency has had. residents.md says that a mistyped stage ends no real warning, and that a standing warning carries on across a change of datum.

**Cause.** `outranks` in `alerts/given.rs` and `Warning::stands` in `notices/former.rs` both drop a warning whose reading is from before `datum_from`.

**Fix.** The feed and the notices share one rule for the end of a warning by former settings, `Alert::is_over_at`. It carries the stage to the new datum by `Place::carry`, which the duty officer's stages now use too. A stage that cannot be carried is left to expire.
The feed also took a raised stage for reached on the new datum, by its name alone. It now compares the carried level.
A relay remembers the stages of the datum before in `stages.json`, since the file may have dropped them.

**Left.** A stage that is raised on the new datum alone looks like a conversion, and is taken for one.

**Tests.** `test_a_new_datum_ends_no_warning_of_a_raised_stage`, `test_a_new_datum_ends_no_missed_warning`, `test_nor_does_it_if_the_file_has_dropped_the_old_datum`, and `a_warning_of_an_edited_stage_stands_on_a_new_datum_until_the_river_falls`.
