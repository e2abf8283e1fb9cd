# Bug 1263: a reach that awaits its founding blocks the recovery of all others

**Found by** an independent test of the operator's tools.

**How it showed.** `r02` was being added, and waited for one founder. Two witnesses were lost. `basin recover collect desk` wrote no evidence, and said `r02 cannot be recovered yet: no witness has shown a record of the log that has the reach's key, and check the clock here`. With three witnesses `r02` can never get a key, so waiting does not help. Naming the charter of `r01` gets round it, but the message does not say so. That breaks P96 as recovery.md has its steps.

**Cause.** `CollectArgs::run` in `authority/recover/collect.rs` fails unless every charter gives evidence. Leaving out closed reaches would not cure this.

**Fix.** Open. Write the evidence of the reaches that have it, and name the others. Say that a reach without a key needs a new charter.

**Test.** `test_known_issue_a_reach_is_recovered_beside_one_that_awaits_its_founding`. It passes if `r02` is founded first.
