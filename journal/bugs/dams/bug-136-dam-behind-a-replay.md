# Bug 136: a dam stayed blind behind a source that had booted with an old clock

**Found by** the promise check, on real processes.

**How it showed.** After a power cut a relay booted with the time of its shutdown, and its clock was set 3 s later. It served a flood as `latest`, and its dam had nothing for 40 s after an outage of 6 hours, and for 372 s after one of a day.

**Cause.** The dam's stream began at the old time, and then carried every epoch since. A dam pauses for 20 ms after each event, and left only a stream that was ahead of it.

**Fix.** It also leaves a stream after 16 events in a row that are over two periods and a second old. The new one starts at the present, and `latest` is asked for. A few old events end nothing, since a slow link brings those too.

**Tests.** `test_a_dam_does_not_wait_for_a_stream_to_go_through_the_past` in `interop/test_clock_steps.py`.

**Cost.** A dam whose clock is far ahead opens each stream anew every 16 periods. It refuses those readings anyway.
