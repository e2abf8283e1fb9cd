# Bug 1123: a calibrated reach without stages had its warning renewed for ever

**Found by** an independent test of the clients and connectors.

**How it showed.** The stages were taken out during a warning. The river fell by 2.5 m, and the warning was renewed on its old reading. Such a reach was also posted as silent beside fresh brackets.

**Cause.** A place without stages counted as being on the gauges' own zero, so every newer reading was on another datum. The notices judged silence by the feed's readings.

**Fix.** A place that states no level goes with the reach's datum. Silence goes by the newest evidence on any datum.

**Tests.** `the_warning_of_a_calibrated_reach_that_has_lost_its_stages_is_renewed_only_while_it_is_true`.

**Cost.** If the datum changes after the stages were taken out, the warning expires.
