# Bug 2624: a dam opens no second stream after a missed epoch

**Found by** an independent test of the fix of [bug 2222](bug-2222-a-hung-relay-behind-the-cache-costs-two-epochs.md).

**How it shows.** The dam's only source is the shipped cache. The reach signs nothing, so the dam goes by brackets, as it may in a flood. The first relay then hangs. The dam shows quality 2 for 6.5 s, and loses an epoch's bracket. After `unknown` epochs it is 4 s.
It keeps its level if the reach signs, or if it lists the two relays. That breaks P57 and P115.

**Cause.** `listen` in `source.rs` sets `last_signed` only for a signed event, and clears it for any other. The dam then waits 11 s, and the cache takes 3 s more.

**Fix.** None yet. To try: arm the second stream after every event. After an unsigned one, count from the last report, since the next epoch's come on time.

**Test.** `test_known_issue_a_hung_relay_costs_the_dam_no_bracket`, expected to fail.
