# Bug 756: `basin reports` listed a signed epoch as `missed` or `unknown`

**Found by** a review of every route and client for the three kinds of outcome.

**How it showed.** The first relay had all of an epoch's reports, and lacked or denied its reading. The list said so, though the second relay had it.

**Cause.** The command stopped asking once it had every report.

**Fix.** It asks on until it has the reading too. The review found no other such place. The plain table and the alerts told the kinds apart by a chain of tests, and now match on `Verdict`, so that a missing case fails to compile.

**Tests.** `test_the_list_of_reports_has_a_reading_that_the_first_relay_denies`.
