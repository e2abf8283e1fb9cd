# Bug 38: a node that knew only witnesses that had left

**Found by** the reviews of the last release.

**How it showed.** Every witness was replaced. A station whose disk was then emptied never came back. A relay that had been paused meanwhile stayed on roster 0, and said that it was healthy.

**Cause.** A node kept the rosters that it learned only in `data/`. A relay read the file beside the charter once, and asked nobody but witnesses. The simulated operator hid it, by copying the rosters to every node.

**Fix.** A node keeps its rosters beside its identity. A relay that hears fewer than two witnesses looks for newer rosters once a period, in that file and at the stations.
One that hears none and lacks an epoch answers 503 at `/healthz`. The simulated operator copies nothing.

**Tests.** `h3_a_station_whose_disk_is_emptied_finds_the_witnesses_that_it_knew` in `adversary/tests/restarts.rs`; the same on real processes in `interop/test_data_directories.py`; and in
`relay/tests/relay/following.rs`, `a_relay_that_has_lost_every_witness…` and `a_station_leads_a_relay…`.

**Cost.** One more file, and one sync for each roster. While the witnesses are down, each station is asked a short question each period by each relay, and relays are not healthy.

**A station that was off** from before the first witness was replaced or moved until the last had gone still needed the newest `.rosters` file. Now its configuration lists `relays`, which `basin init` and `basin swap` fill in.
While it has links to fewer than two witnesses, it asks each for newer rosters once a period, with the relay's own code. A roster proves itself, so a lying relay can only keep silent, and it holds up no other.
It does not ask other stations. The contract lets stations talk only from their `peer` addresses, and must hold though none can reach another.

Tests, on real processes: `h3_a_station_that_was_off_while_every_witness_was_moved_comes_back`, which was expected to fail, and `test_a_station_that_was_off_…` in `interop/test_data_directories.py`.
It costs a station one thread, and one short question to each relay in each period in which it lacks its witnesses. A configuration from before needs that one line.

**Left.** If no relay answers either, the station knows no address that does, and nobody can dial it. So nothing can tell it of a roster but the file. The same holds for a relay that reaches no station that it knows.
The simulator has no relays, so `h3_a_station_that_was_off_while_every_witness_was_replaced_comes_back` shows that, and is expected to fail.

**A liar that stays is no help.** The simulator's seed 45011835 drew this, on `cae046e`. Station 3 knew witnesses 5 to 8. After roster 2 was signed it was never up for more than 108 ms at a time while 7, 6 and 8 were replaced and switched off.
Each answer with newer rosters came too late for it. From then on it heard only witness 5, which plays `false-history` and withheld every roster. So it stayed on roster 1 of 15.
That is all that it lacked: handed the rosters at the end of that run, it took part within an epoch, and the judge found no breach.

The README's row now says "every honest witness", and `h3_a_station_that_was_off_while_every_honest_witness_was_replaced_comes_back` is expected to fail. Nothing was changed, for the reason above. Nor was the judge, so a seed that draws this is still reported.
One link does not keep a station from asking its relays. On real processes, with three of four witnesses swapped and the fourth lying so, a station without `relays` stayed out for the five epochs that it was watched. With them it was healthy after one.
`b1_a_station_that_knows_only_a_liar_needs_nothing_but_the_rosters` holds the protocol to its part in that.
