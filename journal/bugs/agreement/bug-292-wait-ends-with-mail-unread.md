# Bug 292: a station's wait could end with the warning unread

**Found by** a review of the documented limits.

**How it showed.** By reading. A station that stalls between reading its socket and reading its clock gave its share, though a rival lay in the socket. It takes two lying witnesses to make a rival.

**Cause.** The wait (A6) ended at the first wake whose clock was past it. That wake may have been begun for another timer, before the wait was over.

**Fix.** That wake only notes that the time is over, and asks for another in a millisecond. The driver reads the socket before each. The wait is as long as before.

**Tests.** `a6_a_stall_between_the_mail_and_the_wake_leaves_no_rival_unread`.

**Cost.** One more wake in each epoch at a station.
