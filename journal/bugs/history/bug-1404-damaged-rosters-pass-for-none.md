# Bug 1404: at the upgrade, a relay took damaged rosters for none

**Found by** an independent test of the fixes for failed reads and lost rosters.

**How it showed.** A relay of data format 10 started alone, with `pins/r01.rosters` zeroed or missing. It served levels on NAVD88 with no datum, at that start and the next. That breaks P121 and D8.

**Cause.** `load_rosters` in `crates/node/src/keys.rs` ends at any damage without saying so. `add_saved_rosters` then found that each of no amendments is genuine.

**Fix.** `crates/node/src/saved_rosters.rs` doubts a file that has lines after its last sound one. It also compares the newest generation with that of a relay's voucher, or of a witness's spare head of the log. A station has neither, so it still takes a missing file for none until its saved state has been read.

**Test.** `test_an_upgraded_server_does_not_take_damaged_rosters_for_none` in `interop/test_lost_rosters.py`.
