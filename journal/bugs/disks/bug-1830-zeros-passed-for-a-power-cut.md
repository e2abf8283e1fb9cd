# Bug 1830: zeros at the end of the log of marks passed for a power cut

**Found by** a reading of the code against the promises.

**How it showed.** The newest sectors of a witness's log of marks were zeroed. It started with an older mark, so with its `data/` lost too it could have voted twice.

**Cause.** The free space of the log was zeros, so lost commits looked like commits that were never written.

**Fix.** The free space is now padding, and a sector of zeros after the last record counts as damage. A file is padded, with one more sync, only when it grows or has held zeros. The other design was to write each commit's place into a second sector. That costs a write for each sync, and a power cut between the two writes would look like damage, so it was not built.

**Test.** `c5_nor_does_a_log_of_marks_whose_end_is_unreadable_or_cut_off` in `crates/node/src/store/tests/sharing.rs`.

**What is left.** A drive that drops synced writes, or returns noise, still looks like a power cut. A torn commit that itself holds a sector of zeros looks like damage.
