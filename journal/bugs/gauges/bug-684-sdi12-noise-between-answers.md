# Bug 684: SDI-12 gave no level beside a prompt with digits or a clipped echo

**Found by** an independent test of the connectors.

**How it showed.** A mock sensor that the release read was always "garbled". A slow one was never read if noise followed each command.

**Cause.** Since bug 194, nothing that was heard was thrown away, and only a whole echo was passed over.

**Fix.** Before each command the station waits for silence, and forgets what does not begin like an answer. An echo may lack its address. Noise does not end the repeats.

**Tests.** `what_was_heard_before_a_command_is_no_part_of_its_answer`, `an_echo_may_lose_its_first_character`, `noise_does_not_end_the_repeats_for_a_sensor_that_wakes`.

**Cost.** 55 ms more for each command that fetches values, or 110 after a prompt.
