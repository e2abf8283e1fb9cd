# Bug 199: others' outages got sound gauges flagged

**Found by** an independent test of the connectors.

**How it showed.** Eight gauges were out over a crest and eight over a trough. The 14 that never failed were called drifting.

**Cause.** A hole of any length was taken to lie between its ends.

**Fix.** A hole of over a minute may hold any level.

**Tests.** `outages_over_a_crest_and_a_trough_count_against_nobody`.
