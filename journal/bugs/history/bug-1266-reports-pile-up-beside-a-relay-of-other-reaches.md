# Bug 1266: reports pile up for good beside a relay that serves only some reaches

**Found by** an independent test of the operator's tools.

**How it showed.** `relay2` served only `r01`, by `basin join --reaches`. The witnesses deleted the old reports of `r01`, and never those of `r02`, which `relay1` had. They warned, and logged `gives no receipt: no such reach`. Their disks would fill, and they would then keep no new reports. If two relays share the reaches between them, no value of `relays` works.

**Cause.** `delete_copied` in `upkeep/receipts.rs` demands a receipt from every relay for every reach, and `basin join` lists all the desk's relays at each witness.

**Fix.** `basin join --reaches` leaves a relay a mark for each reach that it is not to serve. The relay answers a witness's question for such a reach with a signed disclaimer, which covers the nonce. The witness checks it by the listed key, and goes by the other relays, of which there must be one. A relay that only lacks a charter so far has no mark, and the reports are kept for it.

**Tests.** `test_reports_are_deleted_though_a_relay_serves_only_another_reach`, and `test_a_relay_that_only_lacks_a_charter_so_far_disclaims_nothing`.

**Cost.** Such a relay must be up for any report to be deleted, and needs `basin join` again after a reach is added.
