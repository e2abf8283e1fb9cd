# Bug 1266: reports pile up for good beside a relay that serves only some reaches

**Found by** an independent test of the operator's tools.

**How it showed.** `relay2` served only `r01`, by `basin join --reaches`. The witnesses deleted the old reports of `r01`, and never those of `r02`, which `relay1` had. They warned, and logged `gives no receipt: no such reach`. Their disks would fill, and they would then keep no new reports. If two relays share the reaches between them, no value of `relays` works.

**Cause.** `delete_copied` in `upkeep/receipts.rs` demands a receipt from every relay for every reach, and `basin join` lists all the desk's relays at each witness.

**Fix.** Open. Let the enrolment and the witness's `relays` say which reaches a relay serves. A bare 404 must not count, since it is not signed, and a relay may only lack a charter so far.

**Test.** `test_known_issue_reports_are_deleted_though_a_relay_serves_only_another_reach`. It passes if `relay2` serves both.
