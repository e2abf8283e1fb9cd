# Bug 29: a stranger grows every witness's memory without bound

**Found by** the reviews of the last release.

**How it showed.** A caller that asked for pings and never acknowledged them grew one connection by 188 MB in ten minutes.

**Cause.** The links have no congestion window, which was the only bound on what QUIC remembers of unacknowledged packets.

**Fix.** A connection with 2,048 packets or 256 KB unacknowledged is ended. The streams' windows keep an honest peer below both.

**Test.** `crates/transport/tests/unacknowledged.rs`. The example `deaf_caller` makes the attack on a real witness.

**Cost.** None for honest peers. Strangers can still hold about 6 MB in each reach.
