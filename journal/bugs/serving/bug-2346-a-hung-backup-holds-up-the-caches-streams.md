# Bug 2346: a hung second relay keeps a stream from opening at the cache

**Found by** an independent test of the cache.

**How it shows.** The second relay hangs, and the first lacks an overdue epoch, as in any outage of the reach. A client that opens or resumes a stream at the cache gets no byte in 25 s, though the first relay is well. It goes on waiting after readings have come back. That breaks P19 and P20. Before 32905da0 the stream opened at once. The journal of bug 2064 names only a wait of 3 s for `latest`.

**Cause.** The first relay now refuses the first try with 403. nginx goes on to the hung backup within `@stream`, whose `proxy_read_timeout` is a minute. The short probe has asked only the first relay.

**Fix.** The first try of a stream no longer goes on to the other relay after a 403. The cache first sends the short probe to both relays, which gets a hung one shunned after 3 s, and then tries the stream as before.
That also covers the older case, in which the first relay refuses because it knows that it is behind.

**Cost.** A stream that the first relay refuses takes three more requests. Beside a hung relay it can wait 3 s: those that come before nginx has shunned the relay do, and then one in ten seconds.

**Not chosen.** Probing both relays before every stream would add that wait while all is well at the first. Undoing the refusal would bring bug 2064 back for each stream that resumes at a relay that has just woken.

**Test.** `test_a_stream_opens_in_an_outage_beside_a_hung_relay` timed out before the fix.
