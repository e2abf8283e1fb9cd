# Bug 1045: a closed reach blocked `basin recover` for the open ones

**Found by** an independent test of keys and membership.

**How it showed.** With two witnesses lost, the command asked for the closed reach's stations, and recovered nothing.

**Cause.** It took every charter.

**Fix.** A closed reach is left out, unless its last page is still awaited and its evidence can be collected.

**Tests.** `a_basin_in_one_directory_is_changed_and_recovered_beside_a_closed_reach`.

**Cost.** Up to 10 s of waiting for such a reach's stations, on the day after a closing.
