# Bug 2064: the cache says less than it has said, while a relay is away

**Found by** an independent test of the core, in [a record](../../testing/a-record-of-b1f71a11.md).

**How it shows.** While one relay was paused, a stream through the shipped cache gave `unknown` for an epoch that the cache had already given as signed or missed. While one was cut off or restarting, the cache's `latest` went back by one or two epochs.
By their words that breaks P13, P15 and P4. No level was wrong. The known issues name only the feed and the overview.

**Cause,** inferred from the faults that stood. The two relays are at different epochs, and the one that is behind answers before it knows that.

Both were then shown through nginx. A pause of three epochs gave `unknown`. A pause of 11 s did not make `latest` go back, and one of under 4 s that ended as the cache returned to the relay did.

**Fix.** The relay goes by what it lacks, and no longer only by whether it knows itself to be cut off.

- It refuses the cache's first try for `latest` while it lacks an epoch whose copy the cache may have dropped. It refuses a stream that would begin with `unknown`. The later tries choose the relay that holds more, as before, so a reach that is silent is still served.
- A cache's stream ends in place of an `unknown` if it woke over 250 ms late, or if the relay knows that it is cut off.
- A range with gaps goes to the other relay while this one lacks a due epoch.

**Cost.** While both relays lack an epoch, the cache's `latest` takes three requests in place of one, once a second for each reach. If the second relay hangs just then, one such request in ten seconds waits 3 s.

**Not chosen.** Ending a cache's stream at every `unknown` would also cover a cut that the relay has yet to notice. But every dam behind the cache would reconnect at the start of each real outage.

**Left.** A relay that loses all witnesses and peers between an epoch's reports and its reading can still call that one epoch `unknown`, as the contract allows a server that is cut off.

**Tests.** Both in `interop/test_cache_beside_a_paused_relay.py` failed before the fix.
