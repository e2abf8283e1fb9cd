# Bug 386: a row that took a step back was called done

**Found by** an independent test of keys and membership.

**How it showed.** While a move waited, a row with the present address made no order. `set 800` and then `set 500` ended at 800. `swap --out w2 --in w3` returned 0 for any witness w3 once w2 had left.

**Cause.** Each row was judged by the present roster alone.

**Fix.** Rows first displace unfinished steps. A step is dropped only if it changes nothing in the roster that the steps before it make. Rows that both bring a member in and take it out are refused. A witness's swap counts as done only if the rosters show it.

**Tests.** In `authority/draft/tests.rs`: `a_row_with_the_present_value_…`, `no_row_is_called_done_…` and `a_witness_that_was_there_all_along_…`.

**Cost.** None.
