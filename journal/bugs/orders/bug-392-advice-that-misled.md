# Bug 392: a huge tolerance passed, and a needless `retire` was advised

**Found by** a trial of the runbooks.

**How it showed.** A `tolerance_mm` of 500000 drew no warning. `order send` advised `retire` 2 s into an erasure that came by itself.

**Cause.** Only small tolerances were questioned, and every wait was told alike.

**Fix.** Plans, the signer and `basin charter` warn above 5 m. A wait for an erasure is told after 15 s.

**Tests.** `a_setting_that_is_likely_in_other_units_…` has the new value. The delay has no test.

**Cost.** None.
