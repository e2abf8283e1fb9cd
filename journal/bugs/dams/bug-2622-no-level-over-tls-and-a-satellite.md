# Bug 2622: a dam behind a satellite never gets a level over TLS

**Found by** an independent test of dams on slow links.

**How it showed.** The reach has 30 stations, and the only source is honest. performance.md gives a satellite 600 to 700 ms and 1 Mbit/s.

| Source | Round trip | Rate | Quality |
|---|--:|--:|---|
| The shipped cache, over TLS | 700 ms | 1 Mbit/s | 4 for all of 100 s |
| The same | 600 ms | 1 Mbit/s | 1 after 8 s |
| The same | 600 ms | 128 kbit/s | 4 for all of 100 s |
| A relay, without TLS | 700 ms | 1 Mbit/s | 1 after 4 s |
| The same | 1,050 ms | 2 Mbit/s | 4 for all of 70 s |

A running dam whose round trip rises to 700 ms keeps quality 1 until its stream breaks. After a cut of 8 s it showed 2 for the remaining two minutes. That breaks P57, and dams.md names no limit on a dam's link.

**Cause.** `REQUEST_TIMEOUT` in `crates/dam/src/lib.rs` is 2 s, for the stream's opening and the whole voucher. TCP, TLS and the request take three round trips. The connection is dropped at the timeout, so each try begins anew.

**Fix.** Every request but a challenge has 10 s, as the question about the time already had, so three clients became one. A connection must still be made within 2 s, or a link that comes back, or a name's second address, would be tried later than before.
Nothing else may now wait for a slow answer:

- The stream is read while `latest` is fetched.
- A challenge's answer is offered before the voucher that follows it, and again afterwards.
- The start still waits only 2 s for a slow source before it asks the others.

No age depends on the timeout, since a bound counts from when its question left. The text of an earlier roster, which has 1.5 s, is now fetched after the voucher, over a connection that is open.
In one run, the three blind rows above had quality 1 after 8 to 9 s, and kept it.

**Test.** `test_a_dam_behind_a_satellite_has_a_level_over_tls`.
