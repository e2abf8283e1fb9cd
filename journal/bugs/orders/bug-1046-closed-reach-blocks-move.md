# Bug 1046: a closed reach blocked the move of a witness

**Found by** an independent test of keys and membership.

**How it showed.** `basin move` waited for the closed reach's witnesses to be connected, and gave up.

**Cause.** It waited in every reach that the witness had ever had.

**Fix.** It takes the reaches to which its request is routed: the open ones that still seat the witness.

**Tests.** `a_basin_in_one_directory_is_changed_and_recovered_beside_a_closed_reach`.

**Cost.** None.
