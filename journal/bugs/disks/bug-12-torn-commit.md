# Bug 12: a torn commit lost a lock together with its replacement

**Found by** the reviews of the last release.

**How it showed.** A commit puts a new lock and erases the old one. If a power cut let its later page reach the disk and not its earlier one, neither lock was left.

**Cause.** Replay skipped the damaged put, and applied the erasure behind it (`node/src/store/journal.rs`).

**Fix.** No erasure counts after a gap in a file. A value that is not secret may reappear after a crash anyway, and secrets are not in the journal.

**Test.** `node/tests/torn_writes.rs` leaves out each page of each commit. The review saw it fail on 6cf2866.

**Cost.** After damage, values that were erased later in that file come back once. The format is the same. Nothing is left.
