# Bug 2805: a short pause of one relay sends the cache to the other, which hangs

**Found by** an independent test of the fix of [bug 2625](bug-2625-the-caches-latest-goes-back-within-an-epoch.md), which caused it.

**How it showed.** The second relay hangs. The first is paused for 0.5 s just before each tick. In each of three runs of 50 s, one or two of about 1,400 requests for `latest` took 1.8 to 3 s. With the earlier relays, none took over 0.9 s. No answer was wrong, and a dead second relay cost nothing.

**Cause.** For a second after a pause, a relay refuses the cache's first try unless it holds the running epoch. It does so even if the pause ended before that epoch began, when the cache cannot have had its reading.

**Fix.** A relay demands only the epochs that had begun when it woke. With pauses that end 0.05 or 0.2 s before the tick, no request took over 0.9 s in three runs. Without the fix, three took 3 s in one run.

**Left.** A pause that ends just after the tick still costs such a wait: four of about 1,350 requests took 3.1 s, with the fix and without. The relay cannot know that the cache has not had that epoch from the other, and `latest` must not go back.

**Test.** `a_pause_shows_from_its_end_until_the_news_has_been_read` checks the time of waking. The finder's scene was run by hand.
