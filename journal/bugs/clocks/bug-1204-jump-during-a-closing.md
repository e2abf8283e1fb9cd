# Bug 1204: a jump of clocks during a closing destroys the key too soon

**Found by** an independent test of the core.

**How it showed.** A closing was enacted, and its date was still to come. The clocks of two of three stations were two days ahead for 2 s. The reach signed nothing more, and never got its last page.
With the same jump at every node, all stations had erased their identities 55 epochs before the date. The readings since the page before stay without a page for good.
That breaks P73, P93 and P127. With a jump of half a day the reach signs to its end.

**Cause.** `is_over` in `crates/protocol/src/node/closed.rs` gives up on the last page a day after the date, by the node's own wall clock alone. A station then erases its shares and identity, and a witness its parts.
The window lasts from the enactment to the last page: six minutes, or up to a day if stations are away.

**Fix.** A node believes its clock about the day only if that has not jumped, it has proof that the closing's date has come, and it has known of the closing for 24 epochs. Otherwise it counts a day by its monotonic clock. A start on a wrong clock is no jump, which is why the proof is needed too.

**Test.** `test_a_closing_reach_outlasts_a_jump_of_its_stations_clocks` in `interop/test_records_and_clocks.py`. In the simulator, `o16_clocks_that_jump_or_start_days_ahead_do_not_end_a_closing_reach_early`.

**Cost.** In a reach without a last page, a node that returns after a day keeps its secrets for 24 epochs, or for a day if it can fetch no outcome near the closing.
