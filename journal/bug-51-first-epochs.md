# Bug 51: a new reach's first epochs (open)

**Found by** the reviews of the last release.

**How it shows.** A lying witness gathers prevotes for the founding's result, and keeps that lock back. The result has dated the first epoch, so the epochs until it is settled are `missed`: three in the test.
And if the key reaches the stations 0.8 s after the first tick, the first epoch is `missed`, though other messages may be 2 s late. Nothing wrong is signed, and nothing stays `unknown`.

**Cause.** Liars choose when a result can be prevoted, by giving their acknowledgements to some witnesses only, so its date can be old when it is settled. Since [bug 10](bug-10-silent-founders.md) it can be as old as the founding's wait.
And a station votes in no epoch that begins within two rounds of its learning the key. Without that wait, lying witnesses that show the founding to one station at a time get a vote out of range (safeguard `k4-founding-known-early`).

**Not fixed, and no fix was built.** The first half needs a record of its own for `first_epoch`, after the result. That is always due, so an honest leader settles it within two rounds.
The second needs another guard in the place of the wait, such as voting in those epochs only on conclusive reports.

**Tests,** expected to fail: `k4_a_founding_that_is_kept_back_costs_no_epoch` in `protocol/tests/attacks/keys.rs`, and `k4_the_first_epoch_is_signed_though_the_key_is_stalled_into_it` in `adversary/tests/founding.rs`.
Beside each, a passing test holds the loss to what it is now.
