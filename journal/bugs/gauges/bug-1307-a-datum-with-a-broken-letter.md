# Bug 1307: a datum from a spreadsheet was enacted with a broken letter

**Found by** an independent test of use in the field.

**How it showed.** A list in Windows-1252 named `m ü. NHN`. The roster got U+FFFD for `ü`, and a dam with the right name had quality 5.

**Cause.** Files were decoded with replacement, and nothing looked at the result.

**Fix.** A list's cell, a record's station and a TOML file's key or value are refused if they have lost a letter. No encoding is guessed. To refuse the whole file would have stopped stations whose configuration has such a letter in a comment, and loggers with `°C` in their header.

**Tests.** `test_a_name_in_another_encoding_is_refused_and_a_remark_is_not`.

**Cost.** None.
