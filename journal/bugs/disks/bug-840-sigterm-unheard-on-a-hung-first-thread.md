# Bug 840: a node ignored SIGTERM while its first thread hung on a disk

**Found by** a review of the code.

**How it showed.** A witness hung on a read as it started. It was still there 60 s after SIGTERM, where 20 s are promised.

**Cause.** The first thread started the limit of bug 705 when it noticed the signal. But that thread reads files too: at a start, after SIGHUP, when it tries a charter again, and after a station has left.

**Fix.** The thread that keeps the limit starts with the node, and hears the signal itself.

**Tests.** `test_a_witness_stops_though_a_read_hangs_as_it_starts`, in `interop/test_reach_disks.py`.

**Cost.** One sleeping thread and four file descriptors in each station and witness.
