# Bug 1580: a test counted the relay's regular question

**Found by** a run of the relay's tests on a busy machine.

**How it showed.** `a_relay_that_lacks_nothing_asks_for_nothing` once counted 19 requests, where it had counted 18 two seconds before. With a longer wait and a log of the paths, it failed with the same numbers. The 19th request was `/v1/notices`, 10 s after the start.

**Cause.** The test. A relay asks each witness for its notices every 10 s, once for all reaches, to learn of restored readings (`doubt_misses` in `crates/relay/src/mend.rs`). The beat counts from its first use in the process, so it can fall in the test's two seconds if the start is slow or other tests share the process.

**Fix.** The test allows that one request, and names any other. It also waits for the relay's one listing of old reports, which may come on a beat of 5 s.

**Cost.** None.
