# Bug 501: an outage or a restart put readings out of order

**Found by** a review of the cases in which order is said to be impossible.

**How it showed.** Nobody lied. The witnesses locked a level, and were then cut apart for a minute. After one cut in five, a new epoch's reading came before that one's.
It also came first when three witnesses that had only prevoted restarted, while the one with the lock was paused.

**Cause.** C6 waited for an open epoch for five epochs by the clock, which any long outage used up. And a witness forgot its prevote at a restart.

**Fix.** The wait counts only epochs in which the witness was otherwise ready to prevote, so it still costs five readings at most. A witness saves the epoch of its last prevote.
The prevote does not wait for that write, which shares the lock's sync.

**Tests.** `c6_a_long_cut_between_the_witnesses_does_not_use_up_the_wait_for_an_open_epoch`, `c6_a_witness_still_waits_for_that_epoch_after_a_restart`.

**Cost.** One small saved value, `prevoted`, which older programs ignore. After an outage that began in mid-vote, new readings wait until that epoch has its outcome.
A crash within Δ of a prevote can still forget it. An epoch whose votes alone are lost for five more epochs is [still published late](../../agreement/trials-on-the-agreement.md).
