# Bug 2800: a dam's new stream takes a dead idle connection

**Found by** an independent test of the fix of [bug 2622](bug-2622-no-level-over-tls-and-a-satellite.md), which caused it.

**How it showed.** A router forgets the dam's open connections and tells neither end, as when a mobile link gets a new address. New connections work at once, and the source is honest.
That happened 1 or 3 s after the dam's question of the minute. All four dams showed quality 2: two for 2 s with one epoch skipped, and two for 12.5 s with three. Four dams from before the fix kept quality 1 and skipped nothing. So did both kinds when it happened 40 s after their start. Two dams that listed both relays skipped an epoch each. That breaks P57.

**Cause.** `second_stream` in `source.rs` had a new client, and so a new connection. It now shares the client in which `voucher` and `present` leave two idle connections for 10 s. It takes one, which is as dead as the first stream. When that stream is given up, `listen` may take the other, and waits 10 s for it.

**Fix.** Streams have a client of their own, in which other requests leave no idle connection. A new client for each stream would read the system's certificates each time.
In two runs of the scene, none of ten dams skipped an epoch.

**Test.** `test_a_dam_keeps_its_level_when_a_router_forgets`.
