# Bug 54: an emptied node is healthy without its history, and a station that has left says `unknown` for good

**Found by** the reviews of the last release.

**How it showed.** An emptied node gave 200 on `/healthz` while it lacked old readings. A station that had left gave `unknown` for every later epoch, and 200 while its old share was unerased.

**Cause.** Health asked only whether the node had greeted its peers. A station that has destroyed its identity has no peers.

**Fix.** Health also needs every outcome since the first epoch, and at a station a seat in the roster in force. A station that has destroyed its identity fetches outcomes
and rosters from the witnesses over HTTP, with a relay's checks (`relay/src/leaver.rs`). It gives no `latest` or `roster`.
A reviewer broke that twice. A node with `backfill_bytes_per_s = 0` was never healthy: it is now excused the history. And a history that was whole before the server caught up
still counted after a gap had opened: it now counts only from then on.

**Tests.** `a_node_that_copies_no_history_…`, `a_history_that_was_whole_before_…`, `an_old_disk_gives_no_latest_…` (`crates/relay/tests/relay/catching_up.rs`), `health_status_and_metrics_follow_the_owner`, and the end of `old_shares_wait_for_a_dead_station…` (`crates/basin/tests/cli/swaps.rs`).
The last two demanded the old answers, and now demand the new.

**Cost.** A new or emptied node is 503, and raises `BasinNotCaughtUp`, until it has the history. A station that has left and is not switched off makes about three small requests of each witness an epoch.

**Left.** Fetching is no faster: a year takes hours. A witness that was removed follows as a station does once it has destroyed its identity (bug 46).

## A failed write at a node that has left

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** Its disk was full for a moment. It ran on, and said `unknown` of every later reading until somebody restarted it.

**Cause.** The thread that keeps its archive ended, and the process did not.

**Fix.** The process ends with an error, as every other node does, so that it is started again.

**Test.** `a_station_that_has_left_stops_when_it_cannot_write`. **Cost.** None.
