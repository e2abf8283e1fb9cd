# Bug 2627: a file of a few long lines makes `audit` take gigabytes

**Found by** an independent test of the fix of [bug 2301](../serving/bug-2301-a-short-export-has-too-long-a-line.md).

**How it shows.** A reading's line has a further field of 4 MB, which is an array of `{"a":0}`. `audit --part` takes 564 MB for one such line, and 1.7 GB for twelve on three cores. That is a line for each core, up to 24. Version 0.3.0 refuses the file within 44 MB.
`verify` takes 372 MB for it, as in 0.3.0. history.md promises under 200 MB.

**Cause.** The limit on a line rose from 256 KiB to 4 MiB. `parse` in `audit/lines.rs` makes a `Value` of the whole line, which is over 100 times its size.

**Fix.** None yet. To try: allow the greater length only for the string in `datum_proof`, or limit the count of values in a line.

**Test.** `test_known_issue_a_line_of_4_mb_takes_under_200_mb`, expected to fail.
