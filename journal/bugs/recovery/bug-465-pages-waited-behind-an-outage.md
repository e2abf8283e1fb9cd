# Bug 465: after a recovery from a long outage, pages waited for a search through it

**Found by** an independent test of the operator's tools.

**How it showed.** Two witnesses were recovered 42,000 epochs after their loss. Pages resumed after 139 epochs, not 24, and later slowed to one in 15 epochs.

**Cause.** A node needs the last page, and the next one's outcomes, to vote on or sign that next page. It searched from the present backwards, and asked every peer about each page of the outage, which nobody knows.

**Fix.** While the pages are behind a recovery's resumption, a node has a search of its own for the last two pages and the next (H1).

**Tests.** `o14_pages_resume_on_time_after_a_recovery_from_a_long_outage`.

**Cost.** A few more questions each period until the pages have caught up. Each undecided page still takes a record, so a new witness is healthy only after those.
