# Bug 244: one bad sector stopped a node at every start

**Found by** an independent test of disks, on ext4 over a drive with a bad block.

**How it showed.** A station, witness or relay found the gap, fetched the readings, and died writing them. It did so again at each start.

**Cause.** Each repair wrote part of a block. The kernel must read the rest first, and that read fails.

**Fix.** Every store writes in place through `blocks::write_at`. When a write fails, that overwrites each unreadable block under it whole, and writes again. The journal then copies all its values into its other file, since the block held earlier records.

**Tests.** `a_write_into_a_bad_block_succeeds_and_changes_no_other_block`, in `crates/archive/src/blocks.rs`.

**Cost.** None on a sound disk.
