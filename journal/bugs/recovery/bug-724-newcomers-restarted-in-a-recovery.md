# Bug 724: a new witness that restarted during a recovery left the reach stopped

**Found by** an independent test of the core, on real processes.

**How it showed.** The newcomers were down for 3 s after they had countersigned, and read the recovery from their file of rosters. They said that they had no mark, and it took a second recovery.

**Cause.** Bug 566's fix makes a witness whole at a start, unless its loss is undated. That was meant for a mark that this very start had found lost. Since bug 532, a newcomer that no witness has admitted is undated too.

**Fix.** A start that finds the mark lost says so itself. It then names the resumption's slot in the new mark, so no later restart makes the witness whole either, as one did once the loss was dated.

**Tests.** `o14_new_witnesses_that_find_the_recovery_at_a_restart_vote` and `o14_no_restart_makes_a_witness_whole_…`.
