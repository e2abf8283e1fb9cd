# Bug 204: the fit took times that a spreadsheet had rounded

**Found by** an independent test of the connectors.

**How it showed.** Three days of reports became 27 samples, and tables were off by up to 745 mm.

**Cause.** The fit went by `time_ms`, and dropped repeated times in silence.

**Fix.** A report is timed by its epoch. A file with two levels of one station at one time is refused, and so are Unix seconds under `time_ms`.

**Tests.** `o11_a_fit_refuses_times_and_rosters_that_it_cannot_rely_on`.

**Cost.** None.
