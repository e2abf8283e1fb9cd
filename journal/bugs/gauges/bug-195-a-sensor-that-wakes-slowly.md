# Bug 195: a sensor that wakes slowly was never read

**Found by** an independent test of the connectors.

**How it showed.** A sensor that needed 50 ms to wake gave no level.

**Cause.** Each try came 10 ms after a new break.

**Fix.** After a break the command goes up to three times, with 55 ms of silence between, so the last is 180 ms after it. The 12 ms break, 8.33 ms of marking, 15 ms to answer and 100 ms to wake were checked against the timing appendix of Vaisala's WXT536 manual. The standard's own text was not at hand.

**Tests.** `a_command_is_repeated_while_a_sensor_wakes`.
