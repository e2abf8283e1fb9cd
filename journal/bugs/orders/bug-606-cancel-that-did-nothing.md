# Bug 606: a `cancel` that had cancelled nothing returned 0

**Found by** an independent test of the operator's tools.

**How it showed.** A mislaid list with `cancel` and `vacate` was sent after a later list had done the `vacate`, and repeated the cancelled swap. In another run the swap was sent and enacted between the plan of its cancellation and the sending.

**Cause.** A stale list was judged only by its steps. A late one was judged only by the steps that its plan had seen.

**Fix.** A stale list fails while a step that it takes back still waits. A `cancel` fails if any lower list has made a roster since its plan.

**Tests.** `a_cancellation_that_a_later_list_has_overtaken_…` and `a_cancellation_fails_if_orders_that_were_sent_after_its_plan_…`.
