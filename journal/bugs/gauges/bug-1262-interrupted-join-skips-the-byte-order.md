# Bug 1262: a `join` that was interrupted never checks the byte order

**Found by** an independent test of the operator's tools.

**How it showed.** `basin join` refused a Modbus gauge that gave 3,076 mm for 1,036 mm. It was run again, and stopped by a signal while it waited for the gauge. The third run returned 0, with no word of the byte order, and printed the fingerprint for the desk. gauges.md says that `join` demands `--staff-mm` there. The station would report the wrong level.

**Cause.** `Args::set_up` in `joining/site.rs` writes `config.toml` first, and reads the gauge only if that file is new. Only an error removes the file again.

**Fix.** The gauge is checked for as long as the site has no identity. The station itself now withholds such a value too (bug 1302).

**Test.** `test_a_join_that_was_interrupted_still_checks_the_byte_order`.

**Cost.** None.
