# Bug 38: a node that knew only witnesses that had left

**Found by** the reviews of the last release.

**How it showed.** Every witness was replaced. A station whose disk was then emptied never came back. A relay that had been paused meanwhile stayed on roster 0, and said that it was healthy.

**Cause.** A node kept the rosters that it learned only in `data/`. A relay read the file beside the charter once, and asked nobody but witnesses. The simulated operator hid it, by copying the rosters to every node.

**Fix.** A node keeps its rosters beside its identity. A relay that hears fewer than two witnesses looks for newer rosters once a period, in that file and at the stations.
One that hears none and lacks an epoch answers 503 at `/healthz`. The simulated operator copies nothing.

**Tests.** `h3_a_station_whose_disk_is_emptied_finds_the_witnesses_that_it_knew` in `adversary/tests/restarts.rs`; the same on real processes in `interop/test_data_directories.py`; and in
`relay/tests/relay/following.rs`, `a_relay_that_has_lost_every_witness…` and `a_station_leads_a_relay…`.

**Cost.** One more file, and one sync for each roster. While the witnesses are down, each station is asked a short question each period by each relay, and relays are not healthy.

**Left.** A station that is off or cut off from before the first witness is replaced until the last has gone. It knows no address that answers, and the contract lets nobody dial it, nor it another station.
It needs the newest `.rosters` file and a restart. So does a relay that reaches no station that it knows.
`h3_a_station_that_was_off_while_every_witness_was_replaced_comes_back` shows it, and is expected to fail.
The same holds if every witness is moved meanwhile, as a reader guessed and real processes showed: `h3_a_station_that_was_off_while_every_witness_was_moved_comes_back`. The same file mends it.
