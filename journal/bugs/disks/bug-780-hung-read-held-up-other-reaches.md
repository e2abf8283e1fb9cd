# Bug 780: a read that hung on one reach's disk held up the others

**Found by** an independent test of failing disks, and by reading.

**How it showed.** A client's read of old history hung. That route answered for no other reach, and two such routes stopped `/healthz` and orders too. A stream that resumed in that history stopped every stream of a witness. Scrubbing, `holds` and the reading back before a witness's removal each waited for the hung reach.

**Cause.** Reads ran on the runtimes' few threads, and under turns that the whole process shares.

**Fix.** Such work runs on a pool of threads. After 500 ms it gives up the shared turns, and keeps only that of its own route and reach. So a crowd on a hung reach takes a bounded number of threads. A time limit on each read was rejected: a read that gave up would look like a lack of reports or pages.

**Tests.** `crates/archive/tests/hung_disks.rs` puts a pipe in a file's place.

**Cost.** With 2,000 clients on a busy machine, `history.csv` fell from 249 to 195 MB/s, long ranges from 298 to 158 MB/s, and short ranges from 6,700 to 4,600 a second. Residents' pages lost half their rate too, so a shared answer now goes to the pool only to be built (33,000 a second before, 37,000 after).

**Still open.** A station's part is mended in [bug 2161](bug-2161-a-hung-read-silenced-a-station.md). An answer that reads all reaches waits for each.
