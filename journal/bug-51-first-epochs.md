# Bug 51: a new reach's first epochs (partly open)

**Found by** the reviews of the last release.

## A key that comes late

**How it showed.** If the key reached the stations 0.8 s after the first tick, the first epoch was `missed`, though other messages may be 2 s late.

**Cause.** A station took no part in an epoch that began within two rounds of its learning the key. Without some such guard, lying witnesses that show the founding to one station at a time get a vote out of range.

**Fix.** It listens and locks as usual, but backs no proposal. Once the two rounds are over, every honest node knows the key and is listening, and it accepts a result that is certified or conclusive (K4).
A certificate needs the vote of a station that knew the key in time, and a conclusive result is in range whoever is missing.

**Tests.** `k4_the_first_epoch_is_signed_though_the_key_is_stalled_into_it`, which was expected to fail, and `k4_a_station_that_learned_the_key_late_…`.

**Cost.** None.

**Left.** If liars are silent as well, the reports may not be conclusive, and that epoch is still `missed`. Such a station cannot tell silent liars from honest stations that lying witnesses have kept the key from.
`k4_the_first_epoch_is_signed_by_few_reports_…` is expected to fail.

## A result that is kept back (open)

**How it shows.** A lying witness gathers prevotes for the founding's result, and keeps that lock back. The result has dated the first epoch, so the epochs until it is settled are `missed`: three in the test.
Nothing wrong is signed, and nothing stays `unknown`.

**Cause.** Liars choose when a result can be prevoted, by giving their acknowledgements to some witnesses only, so its date can be old when it is settled. Since [bug 10](bug-10-silent-founders.md) it can be as old as the founding's wait.

**Not fixed, and no fix was built.** It needs a record of its own for `first_epoch`, after the result. That is always due, so an honest leader settles it within two rounds.

**Test,** expected to fail: `k4_a_founding_that_is_kept_back_costs_no_epoch` in `protocol/tests/attacks/keys.rs`. Beside it, a passing test holds the loss to what it is now.
