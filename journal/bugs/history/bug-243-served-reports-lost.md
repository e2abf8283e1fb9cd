# Bug 243: a stop lost reports that had been served

**Found by** an independent test of the whole cluster.

**How it showed.** Both relays served an epoch's reports. After `basin down` and `basin up`, both gave 404.

**Cause.** Reports were written once a second, never synced, and not saved at a stop.

**Fix.** They are written with each reading, and synced before either route gives them to a client, and at a stop. If the disk fails or stalls for 2 s, they are served from memory.

**Tests.** In `crates/relay/tests/relay/kept_reports.rs`: `reports_are_on_the_disk_before_a_client_has_them`.

**Cost.** The first request for new reports waits for a sync of the file and of its directory. Streams and readings do not wait.
