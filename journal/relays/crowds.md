# Crowds at a relay, and floods at a station

All figures are from a 32-core machine that was running other basins and builds at the time. The
relay was held to two cores, but did not have them to itself.

## A station under an HTTP flood

**The problem.** Giving HTTP a thread of its own protects the protocol's processor time, and I first
thought that enough. It does nothing for a 5 Mbit/s uplink. And the first rule for a full server,
"a newcomer replaces the oldest connection", turned out to answer nobody: with more clients than
places, each was replaced before its request was read.

Measured with `wrk` for 15 s against a station that its reach of four could not sign without, from
an address that is not loopback, asking in turn for six paths:

| | clients | answers a second | sent | CPU | peak memory |
|---|---|---|---|---|---|
| Own thread, oldest replaced | 64 | 41,208 | 487 Mbit/s | 74% | 10.6 MiB |
| | 1,000 | 0 | 0 | 71% | 11.0 MiB |
| Paced, 250 ms before replacement | 64 | 146 | 1.7 Mbit/s | 2% | 10.7 MiB |
| | 1,000 | 210 | 1.0 Mbit/s | 6% | 12.5 MiB |

No epoch was missed in either, but the link here had no limit: the first row is a hundred cellular
uplinks. The flood has not been run on a slow link. With 1,000 clients the paced station still drops
most connections unanswered (4,469 errors to about 3,150 answers).

**Not chosen.** A lower priority for the HTTP thread would also delay the relays' streams, which are
on a dam's path. A limit on requests would not bound bytes, since one answer can be 200 KB and a
resumed stream has no end. So the pace is in bytes, taken in turns of a few kilobytes.

## One stranger against `basin swap`

The turns above went by connection, and those that found the station full waited in the kernel's queue,
in order of arrival. Either let one host hold an operator's request past its timeout of a second.
`scripts/campaign 'swap-stranger-*'`, on 8 stations and 4 witnesses, with no client on loopback:

| The stranger keeps, at each | By connection | By origin |
|---|---|---|
| 115 connections that ask for `/metrics` | `swap` gave up after 180 s | swapped, no epoch missed |
| 96 streams and 300 idle connections | "no station of r01 answers" | swapped, no epoch missed |

600 asking connections did *not* block the old swap: a full station closes each after one answer,
so its places turn over quickly. Streams are what slow the turnover, hence the second row.

**Chosen:** a turn for each origin, and accepting every socket at once, so that the queue for places is
ours to order. **Not chosen:** closing at once a newcomer whose origin already has the most, which fails an honest
burst from one address, such as a cache's; and a longer timeout, which more connections outlast. **The price:** the
kernel's queue held 4,096, and ours holds 128, beyond which a client is hung up on.

## A relay under a crowd

Four runs of `scripts/bench-crowd`, with the load average at their start (the first: its end). The first ran
10 s for each figure, the others 15 s. The target for `latest` is 50,000 a second with p99 under 20 ms.

| load average | about 20 | 576 | 71 | 681 |
|---|---|---|---|---|
| `latest`, 64 clients: a second, p99 ms | 159,847, 0.7 | 81,034, 5.0 | 55,137, 5.7 | 89,230, 4.1 |
| `latest`, 512 clients | 156,541, 16.7 | 72,461, 26.1 | 37,448, 35.5 | 99,581, 20.7 |
| Requests a second that pass nginx: 20 clients | 19.7 | 17.7 | 17.3 | 15.0 |
| 200 clients | 16.7 | 15.7 | 16.6 | 12.8 |
| 2,000 clients | 16.4 | 15.6 | 15.6 | 12.8 |
| 10,000 subscribers: p99 and max ms after the first | 130, 134 | 166, 176 | 171, 178 | 124, 130 |

- With 64 clients the target was met in every run. With 512, only in the quietest.
- nginx answered 90,000 to 170,000 requests a second meanwhile. Its own p99 ranged from 2 to 894 ms,
  and the second run had 744 failed or timed-out requests with 2,000 clients, which I did not explain.
- Every subscriber got every reading, six in ten of them on one reach, and the relay peaked at 138 MiB.
  The delay is counted from the first subscriber to get the reading, and includes the Python clients'
  own. The benchmark's 100 subscribers that never read do not fill their sockets in so short a run; a
  test with a 40 MB replay covers a real stall.

**Caching `latest`.** `max-age` counts whole seconds, so it is 0 during the last second before a
reading is due, and for as long as a reach is silent. Every client would then reach the relay. Shared
caches therefore always get one second. Sending `s-maxage` only when needed made the header's length
vary, and nginx logged "cache file has too long header" under load; it is now always sent.
