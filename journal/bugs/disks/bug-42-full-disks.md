# Bug 42: one liar fills a relay's or a dam's disk

**Found by** the reviews of the last release.

**How it showed.** A lying server put 63 GB a day into a dam's log, and over 6 GB into a relay's. A proof of missed epochs with repeated votes was kept as 273,011 bytes, for 205.

**Cause.** Errors quoted up to 384 KB of the server's words. A relay keeps a proof's very bytes, and repeated votes decode to one.

**Fix.** An error quotes 300 characters at most, and no control character. A proof must be the encoding of what it decodes to.

**Tests.** `interop/test_log_floods.py`, and `a_proof_of_missed_is_kept_no_longer_than_an_honest_one` (`crates/relay/tests/relay/floods.rs`).

**Cost.** None.

**Left.** A liar still earns a short line each time that it is dropped. `basin up` does not rotate its logs; journald does.
