# Bug 811: former witnesses' keys made a recovery that undid their removal

**Found by** a review of the documented limits.

**How it showed.** A thief had a replaced key of the authority, and the identities of two witnesses that had left. A node that knew of their removal, but not of the new key, took the thief's recovery of an old roster.

**Cause.** A recovery was checked only against the roster that it follows, however many later rosters it undid.

**Fix.** If the witnesses that have left since that roster could have countersigned by themselves, a node also demands two of its newest roster's four. To demand those of every recovery would strand a node on any dead branch with one swap.

**Tests.** `o14_a_stolen_key_and_former_witnesses_make_no_recovery_for_a_sleeper`, which was expected to fail, and `o14_a_recovery_undoes_one_removal_…`.

**Cost.** A node stays on a dead branch that has removed two witnesses, if the recovery lists under two of that branch's.
