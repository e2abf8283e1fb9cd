# Bug 841: a reach that started again within its process never heard of its links

**Found by** a review of the code.

**How it showed.** After a failed write, a witness built the reach's machine anew, and that got no `Connected` event for a station whose link had stayed up. A step back of the clock takes the same path.
A witness that has ever been moved counts those events, to tell that it is at its new address. By the code, it would then say that it does not vote, and withhold its word for orders, until it was restarted.

**Cause.** The links outlive the machine. The simulator ends them at every restart, so it could not show this.

**Fix.** The driver has the transport announce each link that is up to every new machine.

**Tests.** `a_reach_that_starts_again_hears_of_the_links_that_are_up`, in `crates/node/tests/driver.rs`.

**Cost.** None.
