# Bug 342: the Python client's stream dropped, withheld or replayed readings

**Found by** an independent test of the relay and its clients.

**How it showed.** It skipped 10 of 21 readings while its relay was catching up. It withheld a crest until another reading was signed. A liar made it start at an old flood.

**Cause.** It took `unknown` for `missed`, filled gaps only after a streamed reading, and began at the first genuine reading of any source.

**Fix.** The stream waits at an `unknown` epoch, unless a signed page lists it as undecided, and `history` raises `Incomplete`. Each connection, and each event without a reading, asks for `latest`. A new stream starts after `latest()`, and `after=0` skips to the first epoch.

**Tests.** `interop/test_python_client.py`.

**Cost.** The client cannot check a `missed`. If another source says `unknown`, or is down, the stream waits 20 s and then believes `missed`. Waiting longer would let one cut-off relay stop it.

A tester of the first fix found two faults in it. A stale `latest` replayed a past flood, so it is now only a floor. After a recovery the stream waited minutes for a page,
so it now passes an unknown epoch from before the roster in force, once sources that have caught up have lacked it for 20 s.
