# Bug 383: a later plan cancelled an eviction without a word

**Found by** a trial of the runbooks, and an independent test of keys and membership.

**How it showed.** A `vacate` was lost if the witnesses only held its list when the next plan was made, or if both plans were made before either was sent. A waiting `retire` was lost to any plan that repeated no step.

**Cause.** A plan knew only the adopted list, and nothing looked again before sending.

**Fix.** A witness's status shows a held list, which the authority's signature proves, and a plan repeats it. A plan records the newest list that it knew, and `order send` refuses to cancel steps of a later one. A `retire` is repeated while old shares remain.

**Tests.** In `authority/draft/tests.rs`: `orders_that_would_cancel_a_later_eviction_are_not_sent` and `a_retire_is_lost_neither_…`.

**Cost.** Files of plans and orders have a new format. Two senders that start in the same instant can still both pass the check. The one whose steps are cancelled then fails.
