# Bug 400: `join` and `set` let slips through

**Found by** an independent test of the operator's tools.

**How it showed.** A killed `join` left an empty identity, which it then refused. `join` said `is running` of a second copy that was about to give up on the lock. `set --wire-version 99` was signed.

**Cause.** An empty file counted as an identity. `join` looked after 1 s, and the lock's wait is 2 s. Only a list's version was checked.

**Fix.** `join` replaces an empty identity, and waits out the lock if that is held. Both ways of setting a version have one check.

**Tests.** `cli/slips.rs` has all three.

**Cost.** None.
