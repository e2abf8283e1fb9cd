# Bug 1762: false notices of waking cost a station bytes without limit

**Found by** reading the change that made the notice tell the time. It was never released.

**How it showed.** For 3,000 false notices in 6 s, a station sent the lying witness 3,120 messages.

**Cause.** Each notice that did not bear its clock out made the station ask the time, and each made it repeat an unanswered greeting.

**Fix.** A node follows up one notice of each witness in an epoch.

**Test.** `b2_false_notices_cost_a_station_no_more_than_its_ration`.
