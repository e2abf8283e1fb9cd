# Bug 2631: a hung relay behind the cache delays a dam's start

**Found by** an independent test of dams beside the shipped cache.

**How it shows.** The dam's only source is the cache, whose first relay hangs and is not shunned yet. The dam has quality 1 after 10.1 to 10.6 s, which is up to 5 s later than dams.md promises. With the two relays as its sources, it takes about 2 s.

**Cause.** Not traced. It is likely that the dam gives its first requests up after 2 s, as in [bug 2622](bug-2622-no-level-over-tls-and-a-satellite.md), while the cache takes 3 s to pass over the relay.

**Fix.** None yet. To try: the longer timeout of that bug.

**Test.** None.
