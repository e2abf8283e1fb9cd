# Bug 2604: `fleet` shows `no-share` for a minute after the share has come

**Found by** an independent test of the core, in [a record](../../testing/a-record-of-b8391fd2.md). It showed in both runs with 14 liars, slow links and frequent swaps. It has no script or control of its own.

**How it shows.** Honest stations lacked the newest share for a few seconds of a resharing. `fleet` then said of each that "it holds no share of the key" for 62 to 68 s, and took it out of the margin.
Their logs show that they held several later sharings meanwhile, and the reach signed on. Once that was seven stations together. That breaks P102.

**Cause,** by reading. `Teller::is_due` in `crates/protocol/src/health/teller.rs` tells a new fault whatever its debt of bytes, and takes it back only under `MAX_DEBT_BYTES`. Restarts of witnesses and passing warnings use that up, and 16 bytes come back in an epoch.
The witnesses believe the old word over the station's later confirmation of a sharing.

**Fix.** The end of a lack is told at once, and it is the lack that waits for the allowance. That bounds the bytes as before. A station's allowance is whole when it starts, which is when it may have lost a share.
A station that misses a later sharing with its allowance spent still shows as `no-share` after 30 s, since it has not confirmed that sharing.

**Not chosen.** A witness could drop `lacks_share` when a confirmation comes. But a witness that is catching up may get an old confirmation after a true word, and would then call an emptied station `ok`.

**Test.** `a_share_that_has_come_is_told_at_once_though_the_allowance_is_spent`. The runs that first showed it were not repeated.
