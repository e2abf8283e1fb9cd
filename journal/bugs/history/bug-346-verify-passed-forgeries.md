# Bug 346: `verify` passed forged rows, and failed genuine files

**Found by** two independent tests of the clients.

**How it showed.** It passed forged rows above a later header, reports under a false time, a second `reading_mm` column, and forged reports or vouchers beside a reading. It failed long files with notes of two lines, and frames of the Python client.

**Cause.** It checked what it parsed, and ignored the rest. It cut long files at any line feed.

**Fix.** It refuses a title that looks like a row, a second header, a repeated column, a `time` that it cannot read, and JSON with more signatures than it checks. Reports must have the time that their voucher gives the epoch. Files are cut between rows, and `status` is optional.

**Tests.** The tests in `verify/rows.rs` and `verify/chunks.rs`, and `verify_and_audit_refuse_what_another_reader_would_take_otherwise`.

**Cost.** A `time` column in a local format must be removed first.
