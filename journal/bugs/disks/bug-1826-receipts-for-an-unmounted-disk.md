# Bug 1826: a relay signed for reports that had gone with a mounted disk

**Found by** an independent test of unreadable files.

**How it showed.** The relay's directory of reports was exchanged after it had copied a witness's files. It went on signing for them.

**Cause.** Its progress was voided by a change of the witness's files, and by a failed write, but not by a change of its own directory.

**Fix.** It looks at the directory's device and inode before each receipt and around each copy, and begins again if they have changed.

**Test.** `a_receipt_covers_no_reports_that_went_with_a_mounted_disk` in `crates/relay/tests/relay/unreadable.rs`.

**Cost and what is left.** A disk that is taken away after the witnesses have deleted their copies is a lost disk. The other relays have those reports.
