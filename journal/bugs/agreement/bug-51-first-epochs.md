# Bug 51: a new reach's first epochs (partly open)

**Found by** the reviews of the last release.

## A key that comes late (open)

**How it showed.** If the key reached the stations 0.8 s after the first tick, the first epoch was `missed`, though other messages may be 2 s late.

**Cause.** A station took no part in an epoch that began within two rounds of its learning the key. Without some such guard, lying witnesses that show the founding to one station at a time get a vote out of range.

**What was tried, and undone.** Such a station listened and locked as usual, backed no proposal, and accepted a certified or conclusive result once the two rounds were over. That signed the epoch.
A tester of the fix then had two levels decided in the simulator, with one witness honest and up. A witness shows two results once, and liars had it do so before the stations had the key.
Its other warnings are given once too, so all would have to be kept and given again to each station that comes late. One missed epoch in a reach's life is the lesser harm.

**Tests.** `k4_the_first_epoch_is_signed_though_the_key_is_stalled_into_it` is expected to fail. `k4_a_key_that_comes_late_gives_no_two_levels` in `adversary/tests/late_key.rs` fails with that fix.

## A result that is kept back (fixed)

**How it showed.** A lying witness gathered prevotes for the founding's result, and kept that lock back. The result had dated the first epoch, so the epochs until it was settled were `missed`: three in the test.
Nothing wrong was signed, and nothing stayed `unknown`.

**Cause.** Liars choose when a result can be prevoted, by giving their acknowledgements to some witnesses only, so its date can be old when it is settled. Since [bug 10](../keys/bug-10-silent-founders.md) it can be as old as the founding's wait.

**Fix.** The first result dates nothing. The only record that can follow it is the **start**, which names its key, and whose time gives `first_epoch` (K4).
A liar can keep a lock of that back too. But it needs nothing of any station, so the next honest leader settles one, and an old lock must be shown by then. The slack in `first_epoch` covers that.
Until the start no node pins the key, so no station takes a share or pleads for one.

**Cost.** A founding takes one more round, 1.2 s by default. There is a new kind of record, within version 6 of the messages. Older records keep their bytes, and a reach that has its key settles no start.

**Tests.** `k4_a_founding_that_is_kept_back_costs_no_epoch` and `k4_a_start_that_is_kept_back_costs_no_epoch` in `protocol/tests/attacks/keys.rs`,
and `k4_only_the_start_of_its_key_follows_the_first_result_and_only_once`.
