# Bug 109: a relay whose disk had stalled stayed healthy, and hid a flood

**Found by** a tester of the clients and connectors, on real processes.

**How it showed.** The first relay's `fsync` hung. For four minutes the cache gave its old `latest` and its calm feed, and `/healthz` was 200, while the second relay had "Major flood".

**Cause.** A source counted as heard until its stream ended, and a stream whose event waits for the disk never ends.
Two more waits of the kind: the HTTP server made room for coming epochs in the task that accepts connections, and the alerts' watcher waited for each save before the next alert.

**Fix.** A source whose event has waited for a period is not heard. So the relay is cut off, says 503 of `/healthz`, and the cache passes over it. The other two wait for the disk on the side.

**Test.** `test_a_relay_whose_disk_stalls_hides_no_flood` in `interop/test_alert_faults.py`, for the data directory and for `pin_dir`.

**Cost.** None.
