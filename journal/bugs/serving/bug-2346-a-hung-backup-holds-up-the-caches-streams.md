# Bug 2346: a hung second relay keeps a stream from opening at the cache

**Found by** an independent test of the cache.

**How it shows.** The second relay hangs, and the first lacks an overdue epoch, as in any outage of the reach. A client that opens or resumes a stream at the cache gets no byte in 25 s, though the first relay is well. It goes on waiting after readings have come back. That breaks P19 and P20. Before 32905da0 the stream opened at once. The journal of bug 2064 names only a wait of 3 s for `latest`.

**Cause.** The first relay now refuses the first try with 403. nginx goes on to the hung backup within `@stream`, whose `proxy_read_timeout` is a minute. The short probe has asked only the first relay.

**Fix.** None yet. To try: probe the other relay, with the short timeout, before a stream is tried there.

**Test.** `test_known_issue_a_stream_opens_in_an_outage_beside_a_hung_relay`, expected to fail.
