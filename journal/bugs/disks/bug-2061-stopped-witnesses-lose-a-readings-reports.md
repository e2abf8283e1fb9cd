# Bug 2061: witnesses that stop together lose the reports of signed readings

**Found by** an independent test of the core, in [a record](../../testing/a-record-of-b1f71a11.md) of blackouts.

**How it shows.** The witnesses stop just after a reading, and no relay has its reports yet. The reading comes back, but `epochs/EPOCH/reports` stays 404, so it never has a bound. That breaks P13, P100 and P122.
In the record, a blackout with both relays running left a signed reading with only its three liars' reports. While the relays are away the window is wider:

| All five witnesses | Readings that lost their reports |
|---|---|
| Are killed as the reading is served | 3 of 3 |
| Get SIGTERM at that moment, as in a clean stop | 3 of 3 |
| Lose power, 2.5 s after the last of four readings in 12 s | 4 of 4 |
| Are killed 2.5 s after the reading | 0 of 3 |

**Cause.** `save_spare_reports` in `crates/server/src/upkeep.rs` writes once a second, and a stop does not wait for it. Nothing syncs those files. A station keeps nothing of an epoch that is being signed.
The fix of [bug 1205](bug-1205-power-cut-loses-reports.md) covers only readings that a relay has served.

**Fix.** Each commit of a witness takes the reports that have come since the last, so they are durable with its lock, before any reading exists. They leave the journal when their file is synced, once in 16 epochs, and a start puts them back.
That also ends the loss of up to 16 epochs at a crash of a witness of over 256 reaches. [The design](../../disks/spare-reports-in-the-journal.md) has the options and the cost.

**Left.** A report that comes after an epoch's last commit waits for the next commit, or for its file's sync. No reading rests on it.

**Tests.** `interop/test_reports_while_the_relay_is_away.py` has all four rows. `d3_a_crash_costs_no_report_that_came_before_a_commit` and its neighbours in `crates/node/src/store/tests/reports.rs` cover a crowded witness, crashes in a row, a pause, and the journal's bound.
