# Bug 1407: the gate of the datum hid a standing flood warning

**Found by** an independent test of the fixes for failed reads and lost rosters.

**How it showed.** A relay started without witnesses, and only its `data/r01/rosters` was damaged. `/alerts.atom` listed two flood warnings, but each link to a CAP message was 503. So were the reach's own feed and its standing warning. The gate brought this bug.

**Cause.** `require_datums` in `crates/server/src/outcomes.rs` exempted only routes under `/v1/reaches/`.

**Fix.** The gate lets the routes of saved alerts through, whose text does not depend on today's rosters.

**Test.** `test_a_relay_without_its_rosters_still_gives_its_saved_warnings` in `interop/test_lost_rosters.py`.
