# Bug 115: a paused MQTT broker delivers `good` after it has expired (open)

**Found by** a tester of the clients and connectors, on real processes.

**How it showed.** With a period of 2 s, a broker was paused for 6 s. A subscriber then got `good`, 1.9 s after its `good_until_ms`. At the default period the connection ended first.

**Cause.** The message waits at the broker.

**Why no fix is possible at the dam.** A broker can stall after it has read a message and before it passes that on. The dam has then done just what it does beside a sound broker, and cannot take the message back.
Only the subscriber can tell, by the `good_until_ms` that each message has. `docs/dams.md` now says so.

**Test.** `test_a_broker_that_was_paused_tells_nobody_that_an_old_reading_is_good` in `interop/test_dam.py` is expected to fail.
