# Bug 123: an identity's directory that could not be written stopped the node

**Found by** a tester of the fixes, on real processes. The mark of [bug 66](../recovery/bug-66-newcomers-vouch.md) brought it in.

**How it showed.** The identities and pinned keys lay on a disk of their own, which was read-only or full. Every station and witness stopped at its first save, though `data/` was sound. Nothing was signed.

**Cause.** Any error on the copy of the mark was fatal. After an upgrade, so was one on `identity.r01.charter` or `identity.r01.first-epoch`, which a pinned node can do without.

**Fix** (`node/src/store/mark.rs`, `node/src/keys.rs`). The node goes on. It logs the error once, its status warns for as long as it lasts, and each save tries the copy again. The other two files are logged, and tried at the next start.

A copy that stays behind is never worse than none. It is never ahead of a sound disk, so that does not look old. A disk that is older than the copy is still known to be old.
One that is newer passes for sound, as every disk does without a mark. And the locks that the copy names only add waits.

**Tests.** `c5_a_mark_that_cannot_be_copied_stops_no_save_…` and `a_node_that_has_its_pin_starts_though_…`.

**Cost.** While it warns, the node counts as one that has lost its mark (known issues 11, 23, 65 and 66). A node still stops if it cannot pin its key or a new roster there, as it always did. No format changes.
