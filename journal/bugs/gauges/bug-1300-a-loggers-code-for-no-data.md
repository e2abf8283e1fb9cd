# Bug 1300: a logger's code for no data was signed

**Found by** an independent test of use in the field.

**How it showed.** Iced loggers wrote -7999, and a dam showed that at quality 1.

**Cause.** The codes were a fixed list, and a `logger` took no `valid`.

**Fix.** -6999 and -7999 are codes, also when converted from metres. A `logger` or `trace` takes `valid` for any other.

**Tests.** `a_code_for_no_data_is_no_level`, `a_level_outside_valid_is_no_level`.

**Cost.** A true level of -6,999 or -7,999 mm gives no report.
