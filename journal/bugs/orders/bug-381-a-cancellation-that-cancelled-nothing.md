# Bug 381: a cancellation that cancelled nothing returned 0

**Found by** an independent test of keys and membership.

**How it showed.** `swap --list` with a `cancel` row signed nothing, and the swap was enacted later. `order send` also returned 0 for a cancellation that came after its step.

**Cause.** `swap` and `plan` each had their own test of whether a list needs signing. Nothing compared a cancellation with the rosters afterwards.

**Fix.** Both call `Draft::asks_for_something`. A plan records what it takes back, and the sender fails if a roster has enacted that.

**Tests.** In `authority/draft/tests.rs`: `a_cancellation_is_signed_…` and `a_cancellation_that_comes_after_its_step_fails`.

**Cost.** None.
