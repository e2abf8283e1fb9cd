# Bug 121: a station or witness whose disk had stalled stayed healthy

**Found by** a reader of the fix of [bug 109](../serving/bug-109-stalled-disk.md), and then shown on real processes.

**How it showed.** With `fsync` hanging, a station and a witness said 200 of `/healthz` while their `latest` grew ten epochs old.

**Cause.** The reach's thread waits for the disk, and the server went on by the last status that it had been told.

**Fix** (`archive/src/standing.rs`). A node's status is good for a period and 1.25 s. After that, if it lacks an epoch that is due, it counts as behind, like a relay that is cut off:
`/healthz` is 503, and `Basin-Only-If-Current` is refused. It still serves what it holds, and a reading's `time_ms` tells its age.

**Test.** `test_a_node_whose_disk_stalls_is_not_healthy` in `interop/test_data_directories.py`.

**Cost.** None.
