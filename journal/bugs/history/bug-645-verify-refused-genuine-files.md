# Bug 645: `verify` refused genuine files, and passed a false datum

**Found by** an independent test of the clients.

**How it showed.** It refused reports, pages and the Python client's frames that pandas had saved as JSON, some titles, a quoted second header, and a spreadsheet's dates. It passed a voucher with a false `roster_text`, a false `time` in JSON, and false rows with spaces above the header.

**Cause.** JSON had no reader of rows. The checks of titles and dates, added against forgeries, were too wide. `roster_text` was ignored.

**Fix.** A flat JSON record goes through the reader of CSV rows. A title is a row if it has a signature or two values. A spreadsheet's date is taken if it is that of `time_ms` in UTC. `roster_text` must have the voucher's hash. Reports on several scales give no bound.

**Tests.** `test_verify_takes_pages_and_bare_readings_from_pandas_but_no_false_word`, `test_an_inquiry_lists_and_plots_what_every_gauge_said`, `titles_quoted_headers_and_a_spreadsheets_true_dates_are_taken`.
