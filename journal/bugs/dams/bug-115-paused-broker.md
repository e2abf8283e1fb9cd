# Bug 115: a paused MQTT broker delivers `good` after it has expired

**Found by** a tester of the clients and connectors, on real processes.

**How it showed.** With a period of 2 s, a broker was paused for 6 s. A subscriber then got `good`, 1.9 s after its `good_until_ms`. At the default period the connection ended first.

**Cause.** The dam wrote to a broker that had stopped reading, and the message waited in the socket. This entry first said that no fix was possible, which is true only of a stall that begins later.

**Fix.** Before each change the dam sends an `UNSUBSCRIBE`, which every broker must answer and which changes nothing. Only after the answer does it look at what it has to say (`dam/src/mqtt.rs`).

**Test.** `test_a_broker_that_was_paused_tells_nobody_that_an_old_reading_is_good` in `interop/test_dam.py`.

**Cost.** Each message comes a round trip later.

**Left, and no fix exists at the dam.** A broker can stall after its last word to the dam, and before it passes the message on. The dam has then done just what it does beside a sound broker, and cannot take the message back.
MQTT 5's expiry counts from when the broker reads a message, and QoS 2 only moves the last word. Only the subscriber can tell, by the `good_until_ms` that each message has.
`test_a_broker_that_stalls_over_a_reading_tells_nobody_later_that_it_is_good` is expected to fail.
