# Bug 723: an epoch stayed `unknown` beside two fast clocks and a witness that had just died

**Found by** the fix of [bug 68](../agreement/bug-68-wait-cut-short.md), which left it open.

**How it showed.** Two witnesses' clocks were 2 s ahead, so rounds with a leader never met. An unsigned epoch in which a third witness had died had no outcome until the clocks were set.

**Cause.** The late precommit of C2 does without a witness that has gone unheard for two periods. But that was tested only as a prevote came, and round 0 was forgotten after one period.

**Fix.** A witness keeps round 0 for three periods, and tests the rule at each wake. The rule itself is the same, and so is the argument for it.

**Tests.** `c2_an_epoch_is_settled_though_two_witnesses_are_ahead_and_a_third_has_just_died` was expected to fail, and passes. `known_issue_…_and_a_third_has_not_prevoted` shows what is left, for the reason that bug 68 gives.

**Cost.** The votes of two more epochs stay in memory.
