# Bug 636: a starting relay gave reports without their voucher

**Found by** an independent check of a record of requests.

**How it showed.** 0.2 s after a start on an empty disk, nobody could check its answer.

**Cause.** An earlier fix waited 1.5 s and then answered all the same. A range of reports did not wait at all.

**Fix.** A relay asks each witness for the voucher as it catches up. Until then, both routes answer 503 if they have no voucher. A relay that has caught up gives the reports without one, which may not have been signed yet.

**Tests.** `a_relay_that_is_starting_gives_no_reports_without_their_voucher`.
