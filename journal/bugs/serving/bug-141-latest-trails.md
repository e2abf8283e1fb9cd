# Bug 141: a relay's `latest` trailed a reading that was signed late

**Found by** the promise check, on real processes.

**How it showed.** Stations were paused in the middle of signing, for over a period. A client got the reading from a witness, and relay1 then gave the one before as `latest`, for 50 to 80 ms.

**Cause.** The witnesses' streams had sent `unknown` for that epoch, and sent no epoch twice, so a relay learned of it only by asking, every 200 ms or every second. A question for the epoch waited for that, and `latest` did not.

**Fix.** A follower's stream carries such a reading at once, as an event of type `late`, if it is the newest. And `latest` waits up to 400 ms while an epoch after the newest reading has no outcome a second after its deadline.

**Tests.** `only_a_follower_is_sent_a_reading_that_comes_after_its_unknown` and `latest_waits_a_moment_for_an_epoch_that_is_overdue` in `crates/relay/tests/relay/api.rs`.

**Cost.** `latest` takes 400 ms at a server that is cut off, whose clock is far ahead, or whose reach settles nothing. A follower's stream has a new type of event, which older relays already take for an outcome.

**Found later,** by a tester of the fixes: nginx lets every request through while it refreshes an answer. So while a reach settled nothing, that wait sent a fifth of a crowd's polls to a relay.

**Fix.** A request with `Via` or `Basin-Only-If-Current` does not wait, and the shipped cache always sends `Via`. Its `latest` may trail by a second anyway. Test: `latest_keeps_no_cache_waiting`. Cost: a site must copy the configuration again.
