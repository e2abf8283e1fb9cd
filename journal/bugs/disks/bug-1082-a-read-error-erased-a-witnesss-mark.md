# Bug 1082: a read error erased a witness's mark

**Found by** an independent test of failed reads.

**How it showed.** Two witnesses started once while they could not read `identity.r01.mark`. With a third away, the reach then signed nothing.

**Cause.** The failed read counted as no mark, so the witness drew a new tag and erased its old section of the log. The same mistake was in the reading of the old locks, the rosters, the charter of a pin, the spare head, the list of reaches and a restored proof.

**Fix.** Each of those errors keeps the reach closed, and it is tried again.

**Tests.** `test_no_file_that_cannot_be_read_costs_anything`.

**Cost.** A station that cannot read its copy of the mark no longer starts.
