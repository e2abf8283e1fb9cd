# Bug 180: a relay that wrote each epoch off at its tick blinded `watch`

**Found by** a tester of the clients, on real processes. It is the rest of bug 45's part on `watch`.

**How it showed.** A lying relay said `missed` as each epoch began, while lying stations made each reading take 2.6 s. `watch DIR` printed `missed, says relay1` for 12 signed epochs of 12.

**Cause.** It asked the other servers for half a period from when it was told, and the reading did not exist yet.

**Fix** (`basin/src/feed.rs`). It asks until the epoch's deadline. That is a fixed time, so a dead server cannot make it fall behind.

**Test.** `test_watch_shows_a_slow_reading_that_a_relay_wrote_off_at_its_tick`. In the tester's case it now shows the readings.

**Cost.** An unsigned outcome is never shown before its deadline, by the clock where `watch` runs. That clock must not be ahead for the wait to be whole.
