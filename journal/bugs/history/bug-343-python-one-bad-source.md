# Bug 343: one bad source hung or crashed the Python client

**Found by** an independent test of the relay and its clients.

**How it showed.** A byte a second hung `latest()`, and a chunk length out of range raised `OverflowError`, both beside an honest relay.

**Cause.** The timeout was for each read, and only listed exceptions counted as faults of a source.

**Fix.** All sources are asked at once, each with a deadline that only useful bytes extend. Any exception is a fault of its source. A redirect to another host is refused.

**Tests.** `test_no_source_hangs_or_crashes_a_call`.

**Cost.** A source that sends under 8 KB/s is given up.
