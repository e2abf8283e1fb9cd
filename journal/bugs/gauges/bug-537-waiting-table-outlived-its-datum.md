# Bug 537: a waiting newcomer's table outlived its datum

**Found by** an independent test of the connectors.

**How it showed.** A swap waited with its table, and a later list set a new datum. The honest newcomer then reported 53 m beside 103 m.

**Cause.** A plan repeats unfinished steps, and put that table after the new datum.

**Fix.** A plan that changes the datum drops the tables of unfinished steps, and warns that the newcomer will report nothing. It can now give a table to a newcomer that is still waiting.

**Tests.** `o11_a_new_datum_ends_the_table_that_waits_with_a_newcomer`.
