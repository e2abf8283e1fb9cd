# Bug 15: a node on an old disk serves a stale `latest` and roster

**Found by** the reviews of the last release.

**How it showed.** Stations, witnesses and relays that were rolled back and cut off gave `latest` 38 epochs too old, and roster 0 after a swap, with status 200.

**Cause.** Neither route asked whether the server had caught up.

**Fix.** Both are 503 until the server has heard from the others and every epoch since its newest reading has an outcome (`archive/src/standing.rs`). For `roster` a relay must
have heard two of four witnesses, since one can hide a roster. History is served as before. The residents' page falls back on the newest reading that the relay holds.
A reviewer found that a relay whose clock was far behind never came to the newest reading. It resumed its streams from its own time, and dropped each witness as a flood.
It now takes an outcome as proof that its epoch has come, and then opens its streams for the news alone.

**Tests.** `a_relay_whose_clock_is_far_behind_gets_every_reading`, `an_old_disk_gives_no_latest_…` and `one_witness_cannot_make_a_relay_give_an_old_roster…` (`crates/relay/tests/relay/catching_up.rs`); `test_a_station_on_an_old_disk_…` (`interop/test_cached_answers.py`);
`test_a_relay_that_has_not_caught_up_shows_the_flood_as_out_of_date` (`interop/test_page_faults.py`). `after_a_restart_with_every_witness_down…` now demands 503 for these two routes.

**Cost.** A server that restarts while the witnesses are down has no `latest` or `roster` until they are back. A relay that reaches only one witness has no `roster`.

**Left.** A server that is cut off later, without a restart, goes on giving the newest that it knows. That is on purpose: `time_ms` tells its age.

**Found later,** by the promise check: an old roster with status 200, across a swap. A server whose clock was behind held the new roster, and dated it by that clock. It now goes by its newest outcome
if that is later, at no cost. Test: `a_server_whose_clock_is_behind_dates_the_roster_by_its_newest_outcome`.

**Found later,** by the same check: a server that was cut off or paused across a swap gave the old roster, and a roster does not tell its age.
`swap` dates a roster two ticks ahead, so a server that has the outcome of the epoch before has had time to hear of it. Any other now says 503 (`known_roster` in `archive/src/standing.rs`).
A relay must have that outcome on the streams of two witnesses, since each sends its rosters first and one may hide them.
Tests: `a_server_that_is_cut_off_across_a_swap_gives_no_old_roster` and `a_relay_gives_no_roster_while_one_witness_alone_brings_the_news` (`crates/relay/tests/relay/present.rs`).

**Its cost.** No server names a roster while the witnesses settle nothing, since it cannot tell that from being cut off. No command depends on that route: they read `rosters`.
The checker now allows this 503, from a server that may be out or a reach that is owed no reading. Its test had forbidden it.

**Left.** A witness's removal can be dated for the very next epoch, and an order can be delivered late. A server that has not heard of such a roster gives the old one for that epoch.
To be sure of an epoch it would have to hold each question until that epoch is settled, which a missed one is only at its end. And no server can know of an order that is still on its way.
`a_roster_that_is_dated_for_the_very_next_epoch_is_not_overlooked` is expected to fail.
