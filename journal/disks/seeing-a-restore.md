# Telling a restore from a restart

Earlier entries (bugs [65](../bugs/recovery/bug-65-forked-log.md) and [66](../bugs/recovery/bug-66-newcomers-vouch.md)) say that nothing on a machine that is put back whole differs from a restart.
That is true of the files' contents. It is not true of the files. The options below were weighed by reasoning, and only the last two were built.

| Option | Why not |
|---|---|
| After any restart, say `missed` of earlier epochs only on every witness's word, or on 29 stations' | One silent witness and 14 silent liars are within the bounds. They would keep a blackout `unknown` for good, and stop the pages, where outcomes are owed within 30 s |
| The same, only after a reboot | A power cut is a reboot |
| Count a record only once 16 stations have saved it | No dead witness could be replaced while the stations are dark (O5), and it takes new messages |
| Treat a copied mark as a lost one | Two witnesses that have merely moved would need `basin recover`, and a basin that is unpacked from an archive would not sign |
| Call the mark a copy if its `ctime` is later than its `mtime`, or than the time of its last save | It would also catch a copy over the file. But `chown -R`, a relabelling or a file system that writes times back late would then make every node forget at once, after a plain blackout |
| Keep the inode's number in the mark | It changes the format, and some file systems renumber at each mount |
| Call it a copy if nothing has written to it since it was created | Built, and undone ([bug 720](../bugs/recovery/bug-720-copied-files-left-epochs-unknown.md)). It shows that a file is a copy, and not that the copy is old. So a move cost the contract's 30 s beside one dead witness or two silent stations |
| **Call it old if the newest record has the witness's own vote from after the mark's last save** | Chosen. That is a proof, which no liar can forge and no move can cause. It also catches disk images, and `cp` over the existing file |

A witness with such a mark is not said to have forgotten anything. It only waits for those who would know, so four that were all put back go on as soon as they hear each other.
Of two that were put back, every later record has the vote of one, and one that waits is enough.

**What is left.** A restore is not seen if no node that answers knows a record from after the copy. Nor is a station's. Those nodes then see just what they would after a move during a blackout, beside 14 silent stations and a silent witness.
There they must vote. So such nodes can call a signed epoch `missed` until a signer is back.
The test of the file's times did prevent that for copies of files, and the first two options would for images too. Each gives up a promise within the bounds for one beyond them.

More proofs would narrow it, and were not built: a witness's own later vote in a permit or in a proof of `missed`, and a station's own later report. None helps while all who hold such a proof are away.
