# Bug 534: nodes that were restored from backups denied a reading, or forked the log

**Found by** reviews of the documented limits.

**How it showed.** With no liar, two witnesses whose files were all put back settled a second record while the third was away. Beside two signers that were put back too, a signed epoch was called `missed`, and a page could be settled with that.

**Cause.** The old mark agreed with the old data, so the node took itself for restarted.

**Fix.** A node sees that its mark is a copy by the file's time of creation. A station then speaks for no earlier epoch. A witness votes on earlier epochs and on the log only after every other witness has answered, or two that have kept running. [The options](../../disks/seeing-a-restore.md) has what this cannot see.

**Tests.** `forgetting/restored.rs`, `c5_a_copy_is_seen_…`, `test_two_witnesses_from_backups_…`.

**Cost.** None for a restart or a power cut. Witnesses whose files were copied wait for a dead one until `basin vouch`. If most stations' files are copied at once, the epochs of that stop need 29 answers.

**Later.** That cost broke the contract, and [bug 720](bug-720-copied-files-left-epochs-unknown.md) replaced the test of the file's times.
