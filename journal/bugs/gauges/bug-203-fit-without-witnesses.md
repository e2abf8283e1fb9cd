# Bug 203: a fit that reached no witness took levels for stages

**Found by** an independent test of the connectors.

**How it showed.** A desk that had missed a calibration fitted tables that signed 3,000 mm for 103,000.

**Cause.** The fit took no answer for no newer roster.

**Fix.** It refuses unless the witnesses confirm its rosters, or their own files are in the basin's directory. `plan` warns when most tables move by over a metre under one datum.

**Tests.** `o11_a_fit_refuses_times_and_rosters_that_it_cannot_rely_on`.

**Cost.** Reports cannot be fitted offline.
