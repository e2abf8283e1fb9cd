# Bug 2522: a warning by a fast clock was kept after the clock was put right

**Found by** a review of the known issues.

**How it showed.** A relay whose clock was a day ahead renewed a warning with an expiry a day away. It then learned the time, and left that message for up to 30 minutes. If it failed meanwhile, the warning stood for the day.

**Cause.** Only a renewal's `sent` made it due, and that had been counted rightly.

**Fix.** A warning that would last over two hours from now is repeated at once, which ends the long one.

**Test.** `a_message_by_a_fast_clock_is_ended_once_the_relay_knows_the_time`.
