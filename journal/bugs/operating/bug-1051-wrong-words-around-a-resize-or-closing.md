# Bug 1051: wrong words around a resize or a closing

**Found by** an earlier test, and listed as a known issue. An independent test of the web pages found the fleet's page.

**How it showed.** `fleet` showed every station offline, hid a reach whose last page waited, and had an empty table or a page of JSON for a closed one. `status` said `7/5`, or `closed` too early. A relay refused `roster` in the last epoch. A leaver became healthy.

**Cause.** Reports were held against the new roster's size. "Closed" had four meanings. A witness stopped passing on questions about the present as soon as it had the last page, which relays get later. That page also overrode a leaver's being off duty.

**Fix.** A report is held against its own roster. `status` and `fleet` match on `ReachPhase`. Witnesses pass questions on for 24 epochs more. A leaver stays unhealthy.

**Tests.** `the_reports_of_the_last_roster_count_just_after_a_resize`, `o16_a_witness_that_has_the_last_page_still_answers_a_relay_that_lacks_it`, `o16_a_server_that_holds_every_outcome_needs_neither_the_last_page_nor_a_witness`, `a_desk_and_its_sites_work_beside_a_closed_reach`.

**Cost.** `status` has the new state `awaits its last page`.
