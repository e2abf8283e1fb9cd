# Bug 91: a warning stood for ever after a relay's data was replaced

**Found by** a tester of the clients and connectors, on real processes.

**How it showed.** In a flood, a relay that was still fetching its history warned under an identifier of its own. It was then started on a copy of another relay's `data_dir`, as the guide advises. Nothing ever cancelled that warning.

**Cause.** Its only record was in `data_dir`, which may be emptied or replaced at any time.

**Fix.** The alerts are kept in `pin_dir`. A tester of that fix had a relay throw them away, since they were ahead of its clock and its empty archive.
That was a guard against damage, and a file with a checksum is now spared it (`a_relay_whose_clock_is_behind_its_last_alert_…` in `crates/residents/src/alerts/tests.rs`).

**Test.** `test_a_relay_whose_data_is_emptied_still_knows_the_warning_that_it_gave` in `interop/test_alert_faults.py`. The two tests there of an old and an empty disk now take that file too.

**Cost.** The file has moved. A relay takes over the one that it finds in `data_dir`.

**Left.** A relay that loses its whole disk while such a warning stands ([bug 19](bug-19-lost-alerts.md)).
