# Bug 1335: Python's stream skipped an outage before its first reading

**Found by** an independent test of the clients and connectors.

**How it showed.** `stream()` was open, and its sources restarted before the next reading. Three or four readings were never given.

**Cause.** The stream took its place from the first reading that was streamed.

**Fix.** It goes back from that reading by as many periods as it has waited, but not to the reading that was the latest at its start. That needs no right clock.

**Tests.** `test_a_stream_gives_what_an_outage_hid_before_its_first_reading`, in `interop/test_python_client.py`.

**Cost.** If no source gave `latest` at the start, the first reading may be from just before the call.
