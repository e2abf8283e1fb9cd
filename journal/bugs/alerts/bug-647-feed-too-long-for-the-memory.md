# Bug 647: a feed that did not fit the memory was refused

**Found by** an independent test of the relay and its clients, as a lead.

**How it showed.** The feed was a 503 whenever it was longer than what was left for shared answers. By the budget, 1,000 reaches in 1 GiB leave 8 to 16 MB, and their feed grows to about 9 MB.

**Cause.** It kept 16 messages of each reach, however long ago they had expired.

**Fix.** If the whole feed does not fit, the relay gives the messages that have not expired.

**Tests.** `a_feed_that_does_not_fit_the_memory_still_gives_the_warning_that_stands`.

**Cost.** Such a relay builds the whole feed in vain for each request. The cache asks once a second.
