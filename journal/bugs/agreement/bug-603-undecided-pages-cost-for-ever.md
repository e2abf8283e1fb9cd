# Bug 603: a long outage's undecided pages loaded every node, and stalled the pages

**Found by** an independent test of the operator's tools.

**How it showed.** After a recovery from 42,000 epochs, pages began at ten a second, and by the 70th had all but stopped. A new witness stayed unhealthy. The rations were suspected first, but a witness's workers were busy for 43 s of 55.

**Cause.** At every upkeep a node read each undecided page from the disk again, to see that nobody owes its gaps. It did so for `whole_before`, the search and `/healthz`, and would have for ever.

**Fix.** The archive keeps the undecided epochs that it has read as runs. The search asks it for the newest gap that is owed. The 583 pages now take 48 s.

**Still open.** Until a page covers a recovery's open epochs, a server that has started since cannot tell whether somebody holds them, and its `/healthz` is 503: `test_known_issue_a_new_witness_is_healthy_soon_after_a_recovery`.

**Tests.** `the_undecided_pages_of_an_outage_are_read_only_once`.
