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

**Fix to try.** Save and sync the spare reports at a stop. Put an epoch's reports into the commit of its reading, as a crowded relay does, at least while no relay follows the stream.

**Test.** `interop/test_reports_while_the_relay_is_away.py` has the first three rows as expected failures, and the last as a control.
