# Bug 611: strangers with many addresses pushed a site off the waiting list

**Found by** a review of joining.

**How it showed.** A thousand applications from as many addresses displaced a real one.

**Cause.** A witness could not tell them apart.

**Fix.** `basin join` leaves a witness the enrolment's token. An application without it goes first.

**Tests.** `a_thousand_addresses_push_no_enrolled_site_off_the_list`, in place of the expected failure.
