# Bug 1302: a station with a wrong byte order reported false levels

**Found by** an earlier test, and listed as a known issue.

**How it showed.** A station that was set up by hand, or before its gauge was wired, reported 3,076 mm for 1,036 mm.

**Cause.** Only `basin join` and `basin gauge --staff-mm` looked at the order, and nothing made anybody run them.

**Fix.** A station withholds a value that is another level in another order, until a check is saved for its settings. [The choices](../../gauges/real-loggers-and-unchecked-gauges.md).

**Tests.** Those in `sensor/byte_order.rs`, `test_a_wrong_byte_order_that_nobody_has_checked_gives_no_level`, and `interop/test_gauge_checks.py`.

**Cost.** One new file, `identity.byte-order`. A new station with the right order may wait for a clear value or for its keeper. An upgraded station whose order was wrong stays wrong until somebody checks it.
