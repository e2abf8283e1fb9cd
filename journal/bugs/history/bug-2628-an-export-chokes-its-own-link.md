# Bug 2628: an export chokes its own narrow link

**Found by** an independent test of exports on slow links.

**How it shows.** The reach has 1,000 epochs and 12 honest servers. The link has a round trip of 60 ms, and a queue of 1 s. An export that fails writes nothing, and says that no server answers.

| Rate | From the directory | From one relay's URL |
|--:|---|---|
| 512 kbit/s | 10 s | 5 s |
| 384 kbit/s | Fails | 6 s |
| 256 kbit/s | Fails | 8 s |
| 128 kbit/s | Fails | Fails |

**Cause.** A stretch has 200 KB. If it has not come after 3 s, `gather` asks all other servers for it, while the first is still sending. The answers share the link, and all reach `REQUEST_TIMEOUT`, which is 12 s however steadily the bytes come. No smaller stretch is tried.
The 3 s of `survey` are as fixed. Over TLS and a round trip of 800 ms, one run ended with `no server of r01 answers with its key`. At 700 ms it passed.

**Fix.** None yet. To try: count the patience and the timeout from the last byte that came, within a least rate, and ask the others a few at a time.

**Test.** None. It takes a link that all of the export's connections share.
