# Bug 1621: a datum counts a swap that another one holds up, and the reach goes dark

**Found by** an independent test of the fixes to lists with datums.

**How it showed.** In a reach of six, one list changed the datum, left two stations without a table, and swapped two others. The second leaver died between the plan and `send`. The datum and the first swap were enacted. The second swap waited for the dead leaver's erasure, so three stations reported where four must. The reach had been signing, and missed all 30 epochs that were watched.
Without the swaps the datum waits. Without the datum the swap waits. In both cases the reach signs on.

**Cause.** Commit 5bd9af3 goes dark too, since no datum waits there. By the code, the fix of bug 1009 ended that, and the fix of bug 1463 brought it back. `judge_gauges` in `crates/protocol/src/enactment/viability.rs` judges each swap behind the datum as if it came first. But once one unguarded leaver has gone, `judge_old_shares` holds up the next. The list orders swaps one after another only for leavers that were absent at the plan.

**Fix.** The counting of swaps is undone, so the datum waits and the reach signs on the old one. A first form left out only a swap whose silent leaver came after another unguarded one. It passed the tests, but a counted swap can also lapse, be cancelled or be passed by a later one. A dark reach is worse than an order that waits.

**Cost.** Bug 1463 was open again, until the plan put such swaps first.

**Test.** `test_a_datum_counts_no_swap_that_must_wait_for_an_erasure` in `interop/test_datums_after_a_fix.py`. `o11_a_datum_counts_no_swap_that_would_wait_for_a_dead_leavers_erasure`.
