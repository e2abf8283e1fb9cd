# Bug 45: a killed `swap` could not be run again

**Found by** the reviews of the last release.

**How it showed.** Killed just after it wrote the newcomer's identity, `swap` failed on every later run with `File exists`.

**Cause.** The newcomer counted as provisioned only once it was in the plan, and an identity is never overwritten.

**Fix.** An identity that is there is used, and an empty file is replaced.

**Test.** `a_swap_that_was_killed_while_provisioning_carries_on_when_run_again` in `basin/tests/cli/authority.rs`.

**Cost.** None.
