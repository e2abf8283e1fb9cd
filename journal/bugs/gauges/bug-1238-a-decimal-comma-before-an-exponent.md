# Bug 1238: a logger's `3,4E3` was read as 34,000 mm

**Found by** an independent test of the clients and connectors.

**How it showed.** `3.4E3` and `3,412E3` are read rightly. But with one decimal and a bare exponent, as Java's `0.###E0` writes 3,400 in Germany, the level was ten times too high.

**Cause.** `number` in `crates/node/src/measurement.rs` takes any three characters after a comma for a group of thousands, and `4E3` has three.

**Fix.** A group is three digits.

**Tests.** `test_a_decimal_comma_before_a_short_exponent_is_read`, in `interop/test_logger_numbers.py`, and `a_level_is_read_in_every_spelling_that_leaves_no_doubt`.

**Cost.** None.
