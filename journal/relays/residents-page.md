# The residents' page checks every number that it shows

**The problem.** The page must verify signatures, load in under 150 KB, work on a relay's plain
`http` address, and be served to two million people by caches.

**Verifying.** Browsers withhold WebCrypto outside `https` and loopback, so a page tested only on
`127.0.0.1` would pass and then fail on any real address. The tests also load it under a made-up name.

| | Bytes | 120 signatures, headless Chromium on a busy machine |
|---|---|---|
| WebCrypto | 0 | 8 ms |
| TweetNaCl (`nacl-fast.min.js`) | 32,110 | 1.5 and 1.7 s, with a pause for the page after each |
| `@noble/ed25519` 3.2 | 39,841, and it needs SHA-512 from WebCrypto or a second package | not timed |

So WebCrypto comes first, and TweetNaCl is fetched only where that fails. It accepts a signature whose
`s` is not reduced, which the Rust check refuses. That is harmless: it is still the same reading.

**History.** A signed reading is about 190 bytes of JSON, so a day is over 3 MB. Averages cannot be
verified, and every n-th reading can hide a crest or a gap. The relay sends the highest reading of
each of 120 stretches, and an epoch without a reading from any stretch that has one.

**Polling, not the stream.** A stream cannot be cached, and would tie each resident to a relay.

**Measured** by the browser's own resource timing, on plain `http`, two seconds after loading:

| | Transferred | Uncompressed |
|---|---|---|
| A reach, with 116 points | 74 KB | 133 KB |
| The overview of 16 reaches | 42 KB | 69 KB |

**What the screenshots changed.** On a phone, 32 cards were a long scroll and no glance at all, so
the overview gained a tile for each reach. The stage's label wrapped beside the trend, and moved up.

**Old warnings stay.** At first only a fresh reading had a stage, so 20 s without a signal took "Major
flood" off the screen, and one forged answer did it at once. That is when a resident needs it most. Now
the warning follows the newest checked reading alone, as alerts do. A worried person reloads, so
the reading is saved with its signature, and the page for a service worker. Caching readings in the worker was
not chosen: it would keep the last answer, forged or replayed, and not the newest genuine one. The price is that somebody
who last looked during a flood sees that warning, with its age, until the first answer comes.

**Dropped.** Remembering each key in the browser, to warn if it changes: a server that would swap the
key can swap the script too. `docs/residents.md` says what the check is and is not worth.

**Does it slow the main job?** Two basins of 2 reaches of 30 stations ran side by side, each under
`scripts/bench --attach … --epochs 40 --warm-up 2`. One had no page. The other had the page, alerts
and 14 dams, and `wrk` asked its measured relay, with no cache between, for `/`, `/overview.json`,
a history and the feed on two connections each: 50,600 answers a second in all.

| | Missed | p50 | Slowest of 80 | Station CPU an epoch |
|---|---|---|---|---|
| Without | 0 of 80 | 85.4 ms | 209 ms | 5.82 ms |
| With | 0 of 80 | 85.5 ms | 262 ms | 5.89 ms |

It is one run, on a machine that other work had overloaded, so the slowest epochs settle nothing. The
history was minutes long, not a day. A dam with two reaches and two relays used 9.7 MB.
