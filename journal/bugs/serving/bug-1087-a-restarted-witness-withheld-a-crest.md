# Bug 1087: a restarted witness withheld a crest

**Found by** a test that failed now and then.

**How it showed.** Witnesses restarted while the stations were down. They answered 503 for `reports/late`, so the relays lacked the crest until the stations were back.

**Cause.** The route demanded a server that had caught up, though it needs only the rosters.

**Fix.** It answers at once. Until the witness has caught up, the cursor stops at a report whose author is not in its roster.

**Tests.** `test_a_restarted_witness_gives_a_crest_while_its_stations_are_dead` and `a_witness_that_has_yet_to_catch_up_gives_late_reports_up_to_one_of_an_unknown_roster`.

**Cost.** None.
