# Bug 1334: the cache held a new voucher back from a dam

**Found by** an independent test of a record of clients' requests.

**How it showed.** At a period of 1 s, a dam whose only source was the cache skipped an epoch at most calibrations.

**Cause.** The dam asks for the voucher as the roster changes, just before the new one exists. The cache then kept the old answer for about 2 s.

**Fix.** A server lets no cache keep its voucher while it knows a later roster.

**Tests.** `test_no_cache_may_keep_a_voucher_whose_roster_is_about_to_end`, in `interop/test_lying_relays.py`.

**Cost.** From an order's enactment to its voucher, every request for the voucher reaches a relay.
