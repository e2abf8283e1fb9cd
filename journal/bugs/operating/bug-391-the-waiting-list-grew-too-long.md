# Bug 391: one address made the waiting list unreadable

**Found by** an independent test of the operator's tools.

**How it showed.** 999 applications, written as JSON arrays, made a list of 529 KB.

**Cause.** The limit was on the bytes sent, and the list adds the names of the fields.

**Fix.** The limit also holds for the bytes shown.

**Tests.** `an_application_is_measured_as_the_list_shows_it`.

**Cost.** None.
