# Bug 16: an honest station answers 404 for a reading that a client holds

**Found by** the reviews of the last release.

**How it showed.** With no fault, in 27 of 170 epochs some station called an epoch open whose reading a client already had. With hoarding liars the window was seconds.

**Cause.** A server called an epoch open whenever it had no outcome. It cannot know that: 16 stations sign without it.

**Fix.** Every server holds a question about an epoch that has begun, or may have by another's clock, until it has the outcome or the epoch has ended. It then says the outcome, or `unknown`.
A range that has that epoch waits as long. A first fix, which waited 1 s and only at nodes, left the hoarders' window open. A second waited 5 s at most, and 1 s in a range,
which still denied a reading at a longer period. The contract allows no 503 for an open epoch, so only the wait to its end is both true and allowed.

**Tests.** `a_reading_that_is_kept_back_for_seconds_is_never_denied`, `…_for_much_of_a_long_period_is_neither_denied_nor_left_out`, `questions_that_wait_for_the_open_epoch_keep_no_other_client_out` and `a_reading_is_not_denied_by_a_server_whose_clock_is_a_little_behind` (`crates/relay/tests/relay/catching_up.rs`).

**Cost.** While a reach does not sign, such a question takes up to a period and 0.8 s, and so does a range that reaches the present. The shipped nginx waits 8 s on `epochs`, where it waited 3,
and needs more at a longer period. The checker adds to its 10 s for these questions what a period has over 5 s. Three tests at a period of an hour asked about an epoch that had begun, and now ask about the next, or expect the wait.

**Left.** A server that is cut off, or from which liars keep a reading past the deadline, says `unknown`, which denies nothing.

**Found later,** by the promise check: a server whose clock was 40 s behind said 404 of an epoch that others had signed. It went by that clock for which epochs had begun.
Now the promptest outcome of its newest 16 epochs is a proof of the time, which the monotonic clock carries forward (`archive/src/present.rs`). If that shows the clock to be behind, the server goes by the proof,
and holds a question about the next epoch too. Cut off, it says `unknown`. A server that has not heard from the others since its start has no such proof, and says 503 where it said 404.
Tests: `a_server_whose_clock_is_far_behind_denies_no_reading`, `nor_does_it_once_it_is_cut_off` and `a_server_that_has_heard_nobody_…` (`crates/relay/tests/relay/present.rs`).
Cost: at such a server a question can wait two periods.

**Left.** A clock that is 2 s behind, where the last 16 readings each took 2 s, shows just what a right clock shows where they came at once. If the next is prompt, it is denied for that moment.
The one server must say 404 of the next epoch and the other must not, and they see the same. To hold that question at every server would mend it, but then none would ever call the next epoch open.
That argument is for a server that has only outcomes to go by. A station that has left fetches by its own clock, so it got no proof either.

## A server that is in touch (fixed)

**Fix** (T4). A server takes the others' word that it is later. A witness hears every clock anyway. It now shows its own to a station that is behind, and to a relay with each event.
A word is older than the moment at which it comes, so a slow link never makes it too late a time. The server holds a question about an epoch that has begun by that word, and dates the roster by it.

**What liars can do.** It takes three of four witnesses, or 16 stations, so two lying witnesses change nothing. Two would have been enough for one to be honest, but then two fast clocks would bring a roster early at every server.
The word counts for a period at most, and makes no epoch overdue. So even three liars only make a question about the next epoch wait for its outcome, and bring a signed roster a period early.

**Tests.** `adversary/tests/clocks/slow_servers.rs`, and the three `t4_…` in `relay/tests/relay/present.rs`. Three safeguards.

**Broken, and mended.** A tester of the fix set three witnesses' clocks ahead in turn, and each right again. Stations then gave the next roster 2.9 s early, with every clock right.
A witness that is set right falls silent, and its last word counted for 16 periods. At a node it now counts for two, and only the last one does. Test: `t4_witnesses_that_were_fast_in_turn_…`.
Three that are fast within two periods of each other still do it, as three liars can.

**Cost.** A position from each witness in each epoch, to a station whose clock or link is over 2Δ behind. 25 bytes more in each event to a relay. No format changes.

**Left.** A server that hears fewer than three witnesses has only outcomes, and for it the argument above stands. So it does for the two epochs after a clock has gone back, until the word comes.
And with Δ over 200 ms, a station that is behind by over 400 ms but under 2Δ is never told.
`a_slow_clock_that_late_readings_have_hidden_denies_no_reading` is such a server, and is expected to fail.
