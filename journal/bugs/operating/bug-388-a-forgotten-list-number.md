# Bug 388: a damaged list number counted as 0

**Found by** an independent test of keys and membership.

**How it showed.** An unsent order outlived a `cancel`. A backup saved the 0. A restored signer had the same gap.

**Cause.** Any failure to read the number gave 0.

**Fix.** The signer warns and skips 32 numbers, and a backup refuses. A `cancel` always skips 32, so it kills unsent orders whatever the signer remembers.

**Tests.** `a_damaged_list_number_is_not_taken_for_zero`, and `a_cancellation_is_signed_and_outnumbers_…`.

**Cost.** None.
