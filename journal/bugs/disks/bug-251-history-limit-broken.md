# Bug 251: `keep_history` neither bounded nor freed a station's disk

**Found by** an independent test of disks.

**How it showed.** A station that had left copied all history again and again. Ten questions for old epochs filled a small disk. On a full disk the station stopped before it could delete anything. And each long absence left a file for good.

**Cause.** A leaver swept as a relay does. One fetched page made a file of 256 KB. Starting needs room for a new journal. An outcome without its page is never deleted, and nothing fetched that page.

**Fix.** A leaver's sweep ends at the limit. Files of the past are sparse, and nothing older than the limit is fetched with under 16 MiB free, or a quarter of a small disk. A limited station with a full disk stays up, deletes what it may, and then starts. Pruning fetches the pages that it lacks.

**Tests.** `one_old_epoch_takes_no_whole_file`, `a_file_past_the_limit_names_the_page_that_it_waits_for` and `a_leaver_copies_nothing_from_before_its_limit`. The start on a full disk was tried on real processes, and has no test here.

**Cost.** With a nearly full disk, epochs from before the limit are `unknown` at that station.
