# Bug 2624: a dam opens no second stream after a missed epoch

**Found by** an independent test of the fix of [bug 2222](bug-2222-a-hung-relay-behind-the-cache-costs-two-epochs.md).

**How it showed.** The dam's only source is the shipped cache. The reach signs nothing, so the dam goes by brackets, as it may in a flood. The first relay then hangs. The dam shows quality 2 for 6.5 s, and loses an epoch's bracket. After `unknown` epochs it is 4 s.
It keeps its level if the reach signs, or if it lists the two relays. That breaks P57 and P115.

**Cause.** `listen` in `source.rs` sets `last_signed` only for a signed event, and clears it for any other. The dam then waits 11 s, and the cache takes 3 s more.

**Fix.** The second stream is armed after every outcome. After an unsigned one, it opens a period and 1 s after the last report. To count from the outcome would be too late, since `unknown` comes 750 ms after the next tick. If the reports had already stopped, the dam counts from the outcome, so a silent reach costs no stream in each epoch.
In one run each after `missed` and `unknown`, the dam kept quality 6 and had every epoch's bracket.

**Test.** `test_a_hung_relay_costs_the_dam_no_bracket`.
