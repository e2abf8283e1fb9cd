# Bug 103: a read error in a file of pages was never repaired

**Found by** a reader of the code. The test below first showed it.

**How it showed.** A file of 64 pages could not be read. The archive gave none of them, but still counted them as held, so nobody fetched them. In one of the two newest files, the error also stopped the next start.

**Cause.** Only a wrong checksum made a gap. And the file was read whole, so to append the pages again would not have helped.

**Fix** (`store/files.rs`). After such an error the file is read block by block. The pages in a bad block become gaps, and are appended anew. The proofs of `missed` are read in the same way.
An error that says nothing of the file, such as a lack of memory, still makes no gap.

A tester then showed that one such block in a file of outcomes, of saved state or of a secret stopped every start. Those are now read in the same way, and their checksums find the damage.
And the newest page, which is also held in memory, was not written again. Now it is.

**Tests.** `an_archive_opens_though_…`, `the_newest_page_is_written_again_…` and `pages_that_cannot_be_read_become_gaps_…` in `archive/tests/pages.rs`, and `a_bad_sector_hides_only_its_own_block`.

**Cost.** None on a sound disk.
