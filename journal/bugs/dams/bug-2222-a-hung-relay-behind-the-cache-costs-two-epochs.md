# Bug 2222: a hung relay behind the cache costs a dam two epochs

**Found by** an independent test of the clients, as a lead.

**How it showed.** A dam's only source was the shipped cache, with a period of 5 s. The first relay was stopped. The dam skipped two epochs, and showed quality 2 for 6.5 s.

**Cause.** The cache keeps an open stream to a relay that hangs. The dam waited 11 s, which is the longest that an honest stream is silent. The cache then took 3 s to pass over that relay, and the new stream did not resume.

**Fix.** When a period and 1 s have passed since a signed reading, the dam opens a second stream after that epoch, and keeps whichever gives an event first. That stream may take 11 s to open: with the usual 2 s, the dam gave it up before the cache had turned, and still skipped one epoch. To poll `latest` would have given no reports, and so no bound. To give the first stream up sooner would have cut every stream at each missed epoch.

**Cost.** One more stream for each source, for a period at most, when a reading is late. A run of missed epochs pays that only once.

**Test.** `test_a_hung_relay_costs_the_dam_no_epoch` in `interop/test_dam_through_the_cache.py`.
