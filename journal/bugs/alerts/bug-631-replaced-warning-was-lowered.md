# Bug 631: a relay with a slightly higher stage lowered the others' warning

**Found by** a review of the documented limits.

**How it showed.** One relay moved "Major flood" from 6.0 to 6.4 m, with the river at 6.5 m. At 6.2 m the consumer had no major warning, for up to 30 minutes. A smaller `hysteresis_mm` did the same.

**Cause.** The relay replaced the common warning by one of its own, and then ended that by its own stage. The others could not tell that theirs was gone.

**Fix.** A warning that replaces one of other settings stands for as long as that one would have. Each alert saves its hysteresis.
Leaving the first warning standing was rejected, since every change of a stage would then show two warnings.

**Tests.** `a_relay_that_leaves_a_stage_a_little_sooner_lowers_no_warning_of_the_others`.

**Cost.** After such a change the graver warning can stand beside the lesser for 90 minutes.
