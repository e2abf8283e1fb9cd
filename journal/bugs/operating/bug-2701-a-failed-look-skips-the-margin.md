# Bug 2701: a failed look at the reach skipped the updater's margin

**Found by** an independent test of the operator's tools, from reading the script.

**How it showed.** If `basin fleet` failed just before a trial, or reached no witness, the station took a new release without asking whether its reach could sign without it.

**Cause.** A station that is out skips that check, and anything but `ok` passed for out. With no witness, `fleet` shows every station as `offline`.

**Fix.** Only a station that witnesses have reported as out skips the check.

**Test.** `test_a_failed_look_at_the_reach_does_not_skip_the_margin`.
