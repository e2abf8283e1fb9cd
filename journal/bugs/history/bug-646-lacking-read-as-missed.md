# Bug 646: three clients said "no reading" of an epoch that was only lacking

**Found by** a reading of every route and client for the three kinds of outcome.

**How it showed.** The hydrograph's caption and `verify` said "no reading" of an `unknown` epoch. `basin reports` wrote the same empty cells for `missed` and `unknown`.

**Cause.** Each asked only whether the outcome was signed.

**Fix.** Each matches on all three kinds, so the compiler demands a case for each. The list of reports has the column `reading_status`, and the Python client parses a status into an enum.

**Tests.** `thinning_keeps_the_crest_and_the_gap`, `test_an_open_page_fills_a_gap_once_the_relay_has_its_readings`, `test_verify_takes_pages_and_bare_readings_from_pandas_but_no_false_word`.
