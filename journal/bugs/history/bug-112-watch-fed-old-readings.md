# Bug 112: a lying relay could feed `watch` old readings for ever

**Found by** a reader of the code, and then reproduced.

**How it showed.** A relay began its stream in the past, or sent one epoch in three periods. `watch` showed each as verified, and never turned to the honest servers.

**Cause.** It checked signatures and order, and that something came in time. It did not check that what came was news.

**Fix.** If an event is three epochs old by the clock, it asks the other relays and the witnesses for `latest`. If one has a reading that much newer, it leaves the server.
The clock alone would not do, since it may be ahead. A stream that resumes has a period to catch up.

**Tests.** `watch_leaves_a_relay_that_feeds_it_old_readings` and `and_one_that_falls_ever_further_behind` in `crates/basin/tests/cli/misleading.rs`.

**Cost.** A long replay goes from server to server, each time with a warning. Given one address alone, `watch` has nobody to turn to, and each reading's time tells its age.
