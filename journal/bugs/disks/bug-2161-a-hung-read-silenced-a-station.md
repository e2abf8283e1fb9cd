# Bug 2161: a read that hung silenced a station, or a relay

**Found by** independent tests of disks, and left open by bugs [780](bug-780-hung-read-held-up-other-reaches.md) and [783](bug-783-hung-reach-silenced-a-relay.md).

**How it showed.** While a read of a station's history hung, the station answered nothing, not even its dam. Requests for `latest` of a stopped reach whose disk hung took all of a relay's prompt threads.

**Causes.** A station made every answer on one thread. A relay read a stopped reach's reports from the disk for each `latest`, to work out the bound.

**Fixes.** A station reads its disk on a pool, as the other roles do, and the exception for it is gone. The archive keeps the bound of its newest reading until that epoch gains a report (`latest_bound.rs`). A failed read is not kept.

**Tests.** `a_station_answers_its_dam_while_a_read_of_its_history_hangs` and `the_latest_reading_of_a_stopped_reach_needs_no_disk`.

**Cost.** Two more threads at a station.

**What is left.** The first `latest` after a start, or after a late report, still reads the disk. An answer that reads all reaches waits for each.
