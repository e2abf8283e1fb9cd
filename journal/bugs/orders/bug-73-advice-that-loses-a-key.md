# Bug 73: the advice after a new authority destroyed the other reaches' key

**Found by** two testers, of the keys and of the operator's tools.

**How it showed.** `basin set DIR --reach r01 --new-authority K` said to replace `DIR/authority.key`, as `docs/keys.md` did. That file was the only key of every other reach, whose rosters could then never change.

**Cause.** The advice did not look at which reaches had been changed.

**Fix.** `set` reads every reach's newest roster. It advises replacing the file only if all of them name the new key. Otherwise it names the others, and says to keep the old key.

**Test.** `nobody_is_told_to_replace_a_key_that_is_still_a_reachs_authority`.

**Cost.** None.
