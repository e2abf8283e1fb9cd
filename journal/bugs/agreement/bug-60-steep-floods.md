# Bug 60: silent liars block a very steep flood (open)

**Found by** the reviews of the last release.

**What happens.** Fourteen liars are silent, and a wave spreads the 16 honest gauges over 1,300 mm. No level passes the tolerance rule, and 10 epochs of 10 are missed.

**Why no rule mends it.** The same 16 reports come from 14 liars and two honest stations, while the other honest ones are cut off. The two may be the lowest, or the highest.
The contract says that such an epoch is missed rather than signed further than the tolerance from them. If the second lowest and the second highest report are more than twice the tolerance apart, no level will do for both.
It is the other side of [bug 59](bug-59-as-many-lies-as-truths.md).

**Tries at refuting it.**

- *Widen the tolerance while the river moves fast.* Fourteen liars and two honest stations can show a fast river too, and the bound would be gone just when gates open.
- *Blame the silent.* Silent liars and honest stations that are cut off look the same.

**One part is a choice.** With a spread between the tolerance and twice that, a level may pass the rule and lie between two camps, with no report near it, or far from the median. It is not signed.
The first would turn a miss into a wrong reading whenever one camp lies, and the second would let seven liars move a reading.

**What an operator can do.** Set each reach's tolerance from its steepest wave, or turn it off and accept an error without a bound in the case of bug 59.

**Test.** `fourteen_silent_liars_block_no_epoch_while_a_flood_wave_crosses_the_reach` in `in_range.rs`, expected to fail.
So is `a_few_lies_block_no_epoch_of_a_steep_flood_that_is_signed_without_them`, which is a cost of the fix of [bug 67](bug-67-median-moved-onto-a-lie.md).
