# Bug 35: a clock that was ahead on the authority's machine froze the roster

**Found by** the reviews of the last release.

**How it showed.** `set`, with the clock a year ahead, signed a roster for next year. No later one could be signed until then. The offline signer did the same.

**Cause.** A roster was dated by the signer's clock, which was checked only for being behind.

**Fix.** Online, a command signs only when a quorum's signed reports are dated within 20 s of its clock. Otherwise it refuses after 5 s, and says how far the clock is off.
Offline, the receipt says when it was fetched, by a clock that was so checked. The delay counts from at most 30 s after that, and a signer whose clock is past the resulting date refuses and says why. `--after-s` is at most a day.
`retire` reads no clock.

**Tests.** `interop/test_authority_clock.py`, and `r2_a_signer_whose_clock_is_ahead_puts_no_roster_off` in `basin/src/authority/order.rs`.

**Cost.** `--after-s` must now cover the receipt's way to the signer too. A receipt has a new field.

**The witnesses ahead too.** Their reports then agree with the wrong clock. But they settle nothing while they are ahead of the stations (T2), so the newest outcome or record still shows the true time.
A roster is now signed only within ten minutes and three periods of that. `r2_a_signer_whose_clock_is_ahead_with_the_witnesses_…` was expected to fail, and passes.

A reach that is stuck, with every clock right, gives the same receipt, and a roster may be just what mends it. No rule can tell the two apart, so the refusal shows both dates, and `--despite-no-epochs` overrides it.
That costs one more try of a command in such a reach, even for a stolen station. Test: `r2_a_reach_that_has_long_settled_nothing_…`.

**Before the first record** that check was skipped, since there was no date to go by. But a founding that is late is one more reach that is stuck, so the same refusal and the same override now hold there.
That costs a change of witnesses or settings before the founding one more try. `r2_a_signer_that_is_ahead_before_anything_is_settled_…` was expected to fail, and passes.

**Left.** A wrong clock can still put a roster off by 20 s, or 30 s offline, or ten minutes with the witnesses'. If 15 stations are ahead too, the reach settles that time ([bug 36](../../README.md#bugs)), and nothing at hand shows another.
