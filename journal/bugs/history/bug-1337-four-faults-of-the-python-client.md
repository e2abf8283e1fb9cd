# Bug 1337: four faults of the Python client's history and stream

**Found by** an independent test of the clients and connectors, by reading. Each was then shown beside scripted sources.

| How it showed | Cause | Fix |
|---|---|---|
| In a reach that had once been recovered, a stream skipped a reading that a relay was still copying | Every later roster names the recovery, and was taken for the recovery itself | The client walks back to the first roster that names it |
| A liar's `unknown` after the closing made `history` raise `Incomplete` | Nothing there can be proved missed | The voucher's `closed_from` proves that there is no such epoch |
| A liar that ignored `step` held `history` for as long as the span's readings lasted | Every genuine reading earned it time | Only one reading in each step does |
| The cache refuses more than one download a second, which failed `history` | The client never tried again | It tries again after a 429, within its deadline |

**Tests.** In `interop/test_python_client.py`: `test_a_later_roster_of_a_recovered_reach_gives_up_no_epoch`, `test_a_liar_cannot_fail_a_history_by_an_epoch_after_the_closing`, `test_a_liar_that_ignores_the_step_cannot_hold_a_history` and `test_a_download_that_the_cache_puts_off_is_tried_again`.

**Cost.** One more request to each source for each roster since the last page, when a stream is stuck in a recovered reach.
