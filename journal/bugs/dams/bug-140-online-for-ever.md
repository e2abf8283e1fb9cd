# Bug 140: MQTT's `online` stayed `true` for a dam that was dead

**Found by** the promise check, on real processes.

**How it showed.** A power cut took a dam and its broker, which saves retained messages. Only the broker came back, and it told every new subscriber `true`.

**Cause.** `true` was retained, and only the will undid it. A broker forgets a will when it dies.

**Fix.** `true` is never retained, and is repeated every second. On connecting, the dam takes the retained value away. The will is retained as before. MQTT 5 can let a message expire, but not every broker has it.

**Tests.** `test_a_broker_that_died_with_the_dam_does_not_call_it_online` and `test_a_subscriber_that_comes_later_is_told_whether_the_dam_is_online` in `interop/test_dam.py`. The older test of `online` now passes over repeats and the empty message.

**Cost.** A change of protocol. Subscribers get a message a second, and an empty one when the dam connects. A new subscriber waits up to a second for `true`, and after such a power cut is told nothing.
