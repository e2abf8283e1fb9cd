# Bug 56: `basin status DIR` failed on a commissioned reach

**Found by** the reviews of the last release.

**How it showed.** The guide's `basin status DIR --reach r01` said "holds no basin". The form with an address asks only one server.

**Cause.** `DIR` had to be one that `init` had made.

**Fix.** Any directory that holds charters will do. It asks the members that have an address in the newest roster. The key is the one pinned there, or else the one in a record that the witnesses have settled.

**Test.** The end of `sites_that_keep_their_own_secrets_make_a_reach_that_signs` in `basin/tests/cli/commissioning.rs`.

**Cost.** Where no key is pinned, two more rounds of questions.
