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
The promise check found that a server whose clock is over 400 ms behind still says 404 of an epoch that others have signed, until the reading reaches it.
`a_server_whose_clock_is_far_behind_denies_no_reading` is expected to fail. No fix has been tried: it could hold a question about the epoch after its newest, whatever its clock says.
