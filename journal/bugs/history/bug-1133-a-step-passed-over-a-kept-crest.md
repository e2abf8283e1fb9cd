# Bug 1133: `basin reports --step` said that a kept crest did not exist

**Found by** an independent test of the manual's procedures in the field.

**How it showed.** Of an outage, stations keep the reports of only some epochs. With `--step 60` the command found none of them.

**Cause.** It asked only for the first epoch of each step.

**Fix.** A step whose first epoch has no reports is fetched epoch by epoch, until one has. The highest of that answer is listed.

**Tests.** `test_the_crest_of_an_outage_reaches_the_relay_though_the_stations_crash`.

**Cost.** A span without any reports takes as many requests as without `--step`.
