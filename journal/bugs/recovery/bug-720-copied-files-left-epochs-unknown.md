# Bug 720: the fix of bug 534 left epochs `unknown` after a move

**Found by** two independent tests of the protocol, on real processes.

**How it showed.** After a blackout, nodes started on current `cp -a` copies of their directories. Beside one dead witness, or two dead or silent stations, four epochs stayed `unknown` and `/healthz` 503. The contract allows 30 s.

**Cause.** A node doubted every mark that was a copy, though a copy need not be old.

**Fix.** The test of the file's times is gone. A witness doubts its mark only if the log has a later vote of its own. [The options](../../disks/seeing-a-restore.md) has the argument.

**Tests.** `test_witnesses_that_are_copied_while_down_…` and `forgetting/restored.rs`. A script tried 22 blackouts on real processes, with directories that were emptied, copied, put back or moved, beside silent liars and a dead witness. Six failed for this bug.
Two that lose marks are the contract's own exceptions. In three, every station and witness had lost the same readings, which then stay `unknown` there: `missed` would be false, and nodes fetch no history from relays. New readings were on time in those.

**Cost.** A station that is put back with its mark passes for restarted again, as in the last release. So does a witness that hears of no later record. Disk images, which passed unseen, are now seen like any copy.
