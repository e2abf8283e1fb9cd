# Bug 241: a relay did not copy reports that its peer had

**Found by** independent tests of the clients and of open leads.

**How it showed.** In four ways. An emptied relay did not copy floods older than a week. Reports fetched onto a full disk were never asked for again. Nor were a newcomer's, if they came before its roster. And after `cp --sparse=never`, no gap was found at all.

**Cause.** The search for gaps took "asked" for "held", and a file with all its blocks for a whole one. It looked back only `report_days`.

**Fix.** `crates/relay/src/report_gaps.rs` moves on only after an answer has been saved. It waits for a roster that an answer's voucher shows, and goes back to the date of each roster that it learns. A file is skipped only after it has been read and found whole. Peers list their files at `reports/held`, and a relay copies each old one that it cannot prove calm. `basin reports` pools all relays.

**Tests.** In `crates/relay/tests/relay/kept_reports.rs`: `an_emptied_relay_copies_the_reports_of_an_old_flood`, `reports_that_the_disk_refused_are_asked_for_again`, `a_newcomers_reports_are_kept_though_its_roster_is_learned_late` and `a_file_without_holes_is_not_taken_for_whole`.

**Cost.** A start reads the files that were written since the start before: up to a week's, in the background.
