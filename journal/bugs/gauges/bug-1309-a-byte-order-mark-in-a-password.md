# Bug 1309: a dam sent a byte order mark as part of its password

**Found by** an independent test of use in the field.

**How it showed.** The `password_file` was written on Windows, and the broker refused the dam.

**Cause.** Only the line end was taken off.

**Fix.** The mark is taken off too.

**Tests.** `a_password_file_from_windows_gives_the_same_password`.

**Cost.** None.
