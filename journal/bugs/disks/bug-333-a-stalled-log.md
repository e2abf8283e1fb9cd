# Bug 333: a stalled log froze alerts, dams, witnesses and stations

**Found by** independent tests of the connectors and of the relay.

**How it showed.** With a full pipe as its log, a relay stayed at "Flood watch" through a major flood, and `/healthz` was 200.

**Cause.** Each thread wrote its own log lines, and waited for the reader.

**Fix.** Lines go through a queue of 1 MiB to one thread. What does not fit is dropped and counted. An exit, an `exec` or a panic waits 2 s for the queue at most. A relay whose alerts make no step for 10 s, whatever the cause, steps back behind the cache.

**Tests.** `a_log_that_nobody_reads_holds_up_nobody_…`, `a_relay_whose_alerts_have_stopped_sends_the_cache_on`, and `test_neither_a_stalled_log_nor_a_wrong_clock_disturbs_the_alerts`.

**Cost.** One more thread. SIGKILL loses the lines that are still queued.
