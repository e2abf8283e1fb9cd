# Bug 1007: a closing soon after a recovery never got its last page

**Found by** an independent test of keys and membership.

**How it showed.** An epoch within 24 of the closing was undecided. With every node up, the last page was never signed, and the stations kept their shares for a day.

**Cause.** The wait before a page may list an epoch as undecided counted only signed epochs, and a closed reach signs none.

**Fix.** From `closed_from` on every epoch counts, and no epoch from then on is waited for.

**Tests.** `o16_the_last_page_is_signed_though_a_recovery_has_left_undecided_epochs`.

**Cost.** If the stations are dark at a closing and the witnesses have restarted, the last page may list as undecided an epoch that could later have been called missed.
