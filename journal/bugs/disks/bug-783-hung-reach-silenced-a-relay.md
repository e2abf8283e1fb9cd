# Bug 783: one reach's hung disk silenced a relay, or stopped its catching up

**Found by** an independent test of the operator's tools.

**How it showed.** Reads of r02's files hung, and within 3 s the relay answered nothing. If only its syncs hung while it fetched history, r01 got no old reports.

**Cause.** An epoch's first live report was looked up on the disk, on a thread that also accepts clients. Work on history kept the turns that all reaches share for as long as it hung.

**Fix.** That lookup, and those of old outcomes, run on the disk threads. While any work on a reach's files has lasted over 10 s, the reach gives up its shared turns, and takes no more until such work ends. The first version waited until none was overdue, after 3 s. A test of the fixes showed that a relay with syncs of 4 s then never fetched history.

`latest` still read the disk for its bound, which is [bug 2161](bug-2161-a-hung-read-silenced-a-station.md).

**Tests.** `test_a_relay_follows_a_reach_while_the_reads_of_another_hang`, and `a_reach_whose_disk_hangs_gives_its_turn_away_and_takes_no_more`.

**Cost.** One change of threads for each reach and epoch. A hung reach still keeps some tens of the relay's disk threads, of which it has 8 to 128.
