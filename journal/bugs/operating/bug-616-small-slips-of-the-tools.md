# Bug 616: small slips of `plan`, `send`, `check` and `fleet`

**Found by** an independent test of the operator's tools.

**How it showed.** An older plan brought back `guarded` after a later list had taken it back. `plan` would not replace the last release's file. `check` passed a witness that could not write beside its identity. `fleet` said `has just started` of a reach that a full disk had stopped, and cut the warning of slow reports off before its names.

**Cause.** Steps were compared by their changes alone, and files by the whole header. `check` lacked the daemon's test. A witness's first warning is cut to 120 characters.

**Fix.** Each is compared or said as it is.

**Tests.** `an_older_plan_does_not_call_a_disk_guarded_again`, `orders_replace_those_of_the_last_release` and `test_a_newcomer_that_could_not_save_its_roster_does_not_start`. The two wordings have none.
