# Bug 2084: the Python client's seventh download in a row fails at the shipped cache

**Found by** an independent test of the Python client.

**How it showed.** A loop calls `history` twelve times through the shipped cache, as for twelve reaches or days. The last six raise `Unavailable` at once, with `HTTP 503` and `too many requests: try again`. From 127.0.0.1, which the cache does not ration, all succeed. Bug 1337 was to cure this. That refusal also lacks the `code` that serving.md gives every refusal.

**Cause.** `Source._open` tries again only after a 429. The cache's `@busy` turns each 429 into a 503. The test of bug 1337 uses a scripted 429.

**Fix.** `@busy` gives `Retry-After` and the code `busy`, and the client tries again on that code.

**Test.** `test_twelve_downloads_in_a_row_wait_for_their_turns`.
