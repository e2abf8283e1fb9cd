# Bug 403: `order send` told of the wrong roster

**Found by** an independent test of the operator's tools.

**How it showed.** A restored authority's order was called carried out by a roster that had been undone. `the old shares are erased` was said of a swap whose shares were not.

**Cause.** A roster was matched by its change and its list's number. The swaps that had been told of were counted in the order of the list, not of the rosters.

**Fix.** A roster is matched by the list's signature, or must still stand. The rosters that were told of are kept as a set.

**Tests.** `a_change_that_another_list_made_counts_only_while_it_stands` and `an_earlier_step_that_is_enacted_later_…`.

**Cost.** None.
