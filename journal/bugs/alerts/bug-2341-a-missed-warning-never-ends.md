# Bug 2341: a missed warning by former settings never gets its all clear

**Found by** an independent test of the notices.

**How it shows.** A relay is down while the river reaches `Major`, and is started with `Major` set above the river. The agency gets the `Major` alert, not superseded, and nothing when the river falls. A relay that watched gives the all clear. The same happens if the flood is over, but within `all_clear_after_s`, and the edit shortens that wait: the agency is then woken for a flood that is over. Before 43e9945a that case gave a superseded alert and its all clear.
It takes no edit if the datum changes within that wait: the missed `Major` is posted, and never ended.

**Cause.** `note_alerts` posts the warning that stands at the end of a past stretch (`is_former_warning`), and leaves the all clear to the feed. The feed never gave that warning.

**Fix.** The ledger keeps each warning that the agency has had and the feed never gave (`notices/former.rs`). Unless a later message replaces it, the agency gets an all clear that names it, once the river is below its stage and every present one for `all_clear_after_s`. Handing the warning to the feed would have needed no new state, but would publish what only former settings make of the river.

**Test.** `test_a_missed_warning_ends_though_its_stage_is_raised`, `test_a_missed_warning_ends_though_the_datum_changes_in_its_wait` and `test_a_missed_warning_ends_though_the_wait_is_shortened`.
