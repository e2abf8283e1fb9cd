# Bug 103: a read error in a file of pages was never repaired

**Found by** a reader of the code. The test below first showed it.

**How it showed.** A file of 64 pages could not be read. The archive gave none of them, but still counted them as held, so nobody fetched them. In one of the two newest files, the error also stopped the next start.

**Cause.** Only a wrong checksum made a gap. And the file was read whole, so to append the pages again would not have helped.

**Fix** (`store/lines.rs`). After such an error the file is read block by block. The pages in a bad block become gaps, and are appended anew. The proofs of `missed` are read in the same way.
An error that says nothing of the file, such as a lack of memory, still makes no gap.

**Tests.** `pages_that_cannot_be_read_become_gaps_…` in `archive/tests/pages.rs`, and `a_bad_sector_hides_only_its_own_block`.

**Cost.** None on a sound disk.
