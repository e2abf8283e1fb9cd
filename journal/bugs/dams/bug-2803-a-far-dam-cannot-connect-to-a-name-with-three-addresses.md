# Bug 2803: a dam behind a satellite cannot connect to a name with three addresses

**Found by** an independent test of the fix of [bug 2622](bug-2622-no-level-over-tls-and-a-satellite.md). The earlier dam has it too.

**How it showed.** The only source is a name, and the shipped cache answers at each of its IPv4 addresses. That breaks P57.

| Addresses | Round trip | Quality |
|--:|--:|---|
| 1 or 2 | 700 ms | 1 within 7 s |
| 3 | 700 ms | 4 for all of 35 s |
| 4 | 600 ms | 4 for all of 35 s |

The log says only "deadline has elapsed".

**Cause.** hyper's connector divides the connect timeout, 2 s, among a name's addresses. Each share is shorter than one round trip.

**Open.** No fix has been tried. A longer timeout would slow the step past a dead address on every link, and tries that overlap need another connector.

**To try.** Give each address the whole 2 s, or let the tries overlap.

**Test.** None yet. It takes a link that delays TCP's own handshake.
