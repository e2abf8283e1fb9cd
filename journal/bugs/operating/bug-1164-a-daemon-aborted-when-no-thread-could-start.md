# Bug 1164: a daemon aborted when no thread could start

**Found by** an independent test of liars within the limits. It is the likely cause of the stations that exited in three benchmarks on a crowded machine.

**How it showed.** With a control group at its `pids.max`, every station aborted within a minute.

**Cause.** An idle blocking pool of tokio ends its last thread after 10 s, and panics if it cannot start another. The HTTP server's upkeep used the pool once a minute.

**Fix.** `start_runtime` starts a pool's first thread at once, and lets none end. Three other places gave up when a thread was refused: a stand-in for a witness's worker, an extra thread for the disk, and a relay's last save. They now go on with the threads that they have.
A daemon also logs who sent the signal that stops it, since one clean exit in that test was never explained.

**Tests.** `blocking_work_is_done_while_no_thread_can_start` and `a_daemon_logs_who_has_asked_it_to_stop`. The three other places have no test.

**Cost.** A station keeps two more idle threads, or three with a real gauge. A pool keeps the threads that a burst has added.
