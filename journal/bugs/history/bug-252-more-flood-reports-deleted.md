# Bug 252: three more ways to lose a flood's reports

**Found by** independent tests of the clients, and of the fix of [bug 240](bug-240-flood-reports-deleted.md).

**How it showed.** A flood broke most gauges, so nothing was signed, and its reports went after a week. A stage was corrected, and then the datum changed: the earlier finding of calm stood. And after the stages were raised, an emptied relay did not copy a flood that its peer had kept.

**Cause.** Only signed levels were judged. A calm finding was looked at again only at the deletion. A peer's findings were not copied.

**Fix.** In an epoch without a reading, any report that reaches the stage makes a flood. Each pruning looks whether a calm file reaches today's stage, and then judges all again. A relay takes its peers' findings of flood, from `reports/held?floods=yes`.

**Tests.** In `crates/relay/tests/relay/kept_reports.rs`: `the_reports_of_a_flood_that_nobody_could_sign_are_kept`, `a_stage_that_is_corrected_in_time_saves_a_floods_reports` and `an_emptied_relay_copies_the_reports_of_an_old_flood`.

**Cost.** A lying station can have 13 hours kept for a year at each missed epoch. A lying peer can have any genuine reports kept. Neither can take the room that is reserved for readings.
