# Bug 35: a clock that was ahead on the authority's machine froze the roster

**Found by** the reviews of the last release.

**How it showed.** `set`, with the clock a year ahead, signed a roster for next year. No later one could be signed until then. The offline signer did the same.

**Cause.** A roster was dated by the signer's clock, which was checked only for being behind.

**Fix.** Online, a command signs only when a quorum's signed reports are dated within 20 s of its clock. Otherwise it refuses after 5 s, and says how far the clock is off.
Offline, the receipt says when it was fetched, by a clock that was so checked. The delay counts from at most 30 s after that, and a signer whose clock is past the resulting date refuses and says why. `--after-s` is at most a day.
`retire` reads no clock.

**Tests.** `interop/test_authority_clock.py`, and `r2_a_signer_whose_clock_is_ahead_puts_no_roster_off` in `basin/src/authority/order.rs`.

**Cost.** `--after-s` must now cover the receipt's way to the signer too. A receipt has a new field.

**Left.** A wrong clock can still put a roster off by 20 s, or 30 s offline. If the witnesses' clocks and the authority's are all ahead alike, nothing can tell, and the roster waits for its date.
`r2_a_signer_whose_clock_is_ahead_with_the_witnesses_puts_no_roster_off` is expected to fail.
