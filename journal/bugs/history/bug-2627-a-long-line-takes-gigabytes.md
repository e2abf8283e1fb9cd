# Bug 2627: a file of a few long lines makes `audit` take gigabytes

**Found by** an independent test of the fix of [bug 2301](../serving/bug-2301-a-short-export-has-too-long-a-line.md).

**How it shows.** A reading's line has a further field of 4 MB, which is an array of `{"a":0}`. `audit --part` takes 564 MB for one such line, and 1.7 GB for twelve on three cores. That is a line for each core, up to 24. Version 0.3.0 refuses the file within 44 MB.
`verify` takes 372 MB for it, as in 0.3.0. history.md promises under 200 MB.

**Cause.** The limit on a line rose from 256 KiB to 4 MiB. `parse` in `audit/lines.rs` makes a `Value` of the whole line, which is over 100 times its size.

**Fix.** Both commands refuse an entry of over 4,096 values. A page of 64 stations has under 700. For `verify`, each item of the outermost array and each cell of a frame by columns is an entry.
`audit` also parses the proofs on one thread, and holds only one batch with an overlong line at a time. `verify` still holds a single string whole, however long it is.

**Test.** `test_a_line_of_4_mb_takes_under_200_mb` and `test_many_long_lines_take_under_200_mb`.
