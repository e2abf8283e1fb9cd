# Bug 1404: at the upgrade, a relay took damaged rosters for none

**Found by** an independent test of the fixes for failed reads and lost rosters.

**How it showed.** A relay of data format 10 started alone, with `pins/r01.rosters` zeroed or missing. It served levels on NAVD88 with no datum, at that start and the next. That breaks P121 and D8.

**Cause.** `load_rosters` in `crates/node/src/keys.rs` ends at any damage without saying so. `add_saved_rosters` then finds that each of no amendments is genuine.

**Fix.** Open. Let the reader tell of damage. For a missing file, compare the rosters with the one that the pinned voucher names.

**Test.** `test_known_issue_an_upgraded_relay_does_not_take_damaged_rosters_for_none` in `interop/test_lost_rosters.py`.
