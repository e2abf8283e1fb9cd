# Bug 1263: a reach that awaits its founding blocks the recovery of all others

**Found by** an independent test of the operator's tools.

**How it showed.** `r02` was being added, and waited for one founder. Two witnesses were lost. `basin recover collect desk` wrote no evidence, and said `r02 cannot be recovered yet: no witness has shown a record of the log that has the reach's key, and check the clock here`. With three witnesses `r02` can never get a key, so waiting does not help. Naming the charter of `r01` gets round it, but the message does not say so. That breaks P96 as recovery.md has its steps.

**Cause.** `CollectArgs::run` in `authority/recover/collect.rs` fails unless every charter gives evidence. Leaving out closed reaches would not cure this.

**Fix.** Both forms of the command leave out a reach whose key no witness shows, and for which 10 s bring no evidence. They name it, and say that it needs a new charter. Witnesses that lost their disks show no key either, so this holds only beside a reach that is known to have one.

**Test.** `test_a_reach_is_recovered_beside_one_that_awaits_its_founding`.

**Cost.** 10 s, where there is such a reach.
