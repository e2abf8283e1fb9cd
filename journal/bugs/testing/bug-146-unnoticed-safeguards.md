# Bug 146: four safeguards could be taken out, and no test failed (fixed)

**Found by** a whole run of `scripts/safeguards`, on 040011e.

**Cause.** In each case a later rule had come to cover what the test did. None had made the code needless.

| Safeguard | What hid it | What it is still for | Its test now |
|---|---|---|---|
| `k4-oldest-dealings` | A founder can no longer take an acknowledgement back (K4), so the witnesses soon agreed on the liar's dealing | After the founding a member can | `k4_a_leader_takes_the_oldest_dealings_…` |
| `a8-whole-wait` | The wait now ends on the stations' word (A8), so an attempt that comes too soon gives no result | The result would come up to an attempt later, out of the time for signing | `a8_an_attempt_begins_at_the_very_last_call` |
| `c5-denied-reading-is-news` | Such a reading is also repeated in every fourth epoch (C5) | A false `missed` would stand for up to 20 s more | `c5_a_reading_that_comes_back_is_passed_on_at_once` |
| `no-denial-without-the-first-epoch` | A server that has not checked its clock refuses anyway | One outside the roster trusts its clock | `without_the_first_epoch_a_server_that_trusts_its_clock_…` |

**Fix.** Those four tests are new, and each fails without its safeguard. The old ones stay.

**Cost.** None: only tests have changed.
