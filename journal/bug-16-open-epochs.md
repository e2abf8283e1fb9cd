# Bug 16: an honest station answers 404 for a reading that a client holds

**How it showed.** With no fault, in 27 of 170 epochs some station called an epoch open whose reading a client already had. With hoarding liars the window was seconds.

**Cause.** A server called an epoch open whenever it had no outcome. It cannot know that: 16 stations sign without it.

**Fix.** Every server holds a question about an epoch that has begun, or may have by another's clock, until it has the outcome or the epoch has ended. It then says the outcome, or `unknown`.
A range that starts at that epoch waits as long, and one that only includes it waits 1 s. A first fix, which waited 1 s and only at nodes, left the hoarders' window open.

**Tests.** `a_reading_that_is_kept_back_for_seconds_is_never_denied` and `a_reading_is_not_denied_by_a_server_whose_clock_is_a_little_behind` (`crates/relay/tests/relay/catching_up.rs`).

**Cost.** While a reach does not sign, such a question takes up to 5.8 s. The shipped nginx waits 8 s on `epochs`, where it waited 3.

**Left.** The wait is bounded, and the contract wants 404 for an open epoch. So at a period of over 5 s, a reading that is kept from a server for over 5 s can still get 404
(`nor_is_one_that_is_kept_back_for_much_of_a_long_period`, expected to fail).
A server that is cut off, or from which liars keep a reading past the deadline, says `unknown`, which denies nothing.
