# Bug 643: a lying source could hide readings from the Python client

**Found by** a second reading of the limits, and an independent test of the clients.

**How it showed.** The stream skipped a reading that a liar called `missed`, once the honest source had been down for 20 s. A quick liar could also say that the history begins later, which skipped 1,999 of 3,000 readings. `history` took one source's `missed` against another's `unknown`.

**Cause.** The client checked only readings, and went by whichever sources had answered.

**Fix.** It passes over an epoch only on the word of every source, or on proof: a signed page, or before that the witnesses' votes, checked under the voucher. The first page proves where the history begins.
Pages alone were rejected: beside one dead source, each missed epoch would stop the stream for up to six minutes.

**Tests.** `test_a_liar_hides_nothing_while_the_relay_is_down_for_long`, `test_a_quick_liar_cannot_say_that_the_history_begins_later`, `test_a_history_that_no_source_has_whole_is_an_error`, `test_the_witnesses_votes_take_a_stream_past_missed_epochs_while_a_source_is_down`.

**Cost.** While a source is down, a recovery, or a miss just before a change of roster, holds the stream until the next page.
