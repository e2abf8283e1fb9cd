# Bug 705: a hung disk kept a witness from stopping

**Found by** an independent test of the core.

**How it showed.** One reach's syncs hung, and SIGTERM came. The other reaches stopped, but the process stayed, so no new one could start.

**Cause.** A stop waited for every write without a limit.

**Fix.** 20 s after the signal the process exits with an error. That is a crash, which loses nothing that was sent or served.

**Tests.** `test_a_witness_stops_though_a_disk_hangs`, in `interop/test_reach_disks.py`.

**Cost.** None.
