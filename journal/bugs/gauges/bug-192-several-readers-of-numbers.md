# Bug 192: ordinary numbers were refused, and rounded ones taken

**Found by** an independent test of the connectors.

**How it showed.** A table with `1000.0` and a level `3.410E+03` were refused. A time `1.79906E+12` was taken. -32768 was reported as a level.

**Cause.** Traces, tables and `verify` each read numbers their own way.

**Fix.** One reader, in `measurement.rs`. It refuses what is ambiguous or rounded. -32768 and the ends of an `i32` are codes. 32767 and 65535 stay levels: a river on a datum passes through them.

**Tests.** `measurement::tests`, `a_code_for_no_data_is_no_level`.
