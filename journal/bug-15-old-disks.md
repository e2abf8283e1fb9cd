# Bug 15: a node on an old disk serves a stale `latest` and roster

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
