# Bug 2149: `status` advised a rebuild just after a witness restarted

**Found by** an earlier test, and listed as a known issue.

**How it showed.** It quoted the warnings that `fleet` holds back since [bug 1050](bug-1050-fleet-advises-a-rebuild-after-a-restart.md).

**Cause.** It printed each server's warnings as they came.

**Fix.** It holds them back by the same rule.

**Tests.** `status_holds_back_the_same_advice_as_fleet`.
