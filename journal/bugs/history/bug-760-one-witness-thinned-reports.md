# Bug 760: one witness could thin a paused or emptied relay's reports

**Found by** an independent test of the connectors.

**How it showed.** The relay kept 689 of 854 reports, though three witnesses and its peer had all.

**Cause.** It asked every source only for the time since a stop. Any other gap was closed by the first majority of reports.

**Fix.** Wherever one source has filled a gap, the others are asked too, until every seat has its report.

**Tests.** `the_first_witness_to_fill_a_gap_cannot_leave_reports_out`.

**Cost.** Beside a dead station, each source sends such a stretch once. A relay that restarts meanwhile forgets to ask the rest.
