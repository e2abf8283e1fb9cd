# Bug 2064: the cache says less than it has said, while a relay is away

**Found by** an independent test of the core, in [a record](../../testing/a-record-of-b1f71a11.md). It has no script of its own.

**How it shows.** While one relay was paused, a stream through the shipped cache gave `unknown` for an epoch that the cache had already given as signed or missed. While one was cut off or restarting, the cache's `latest` went back by one or two epochs.
By their words that breaks P13, P15 and P4. No level was wrong. The known issues name only the feed and the overview.

**Cause,** inferred from the faults that stood. The two relays are at different epochs, and the one that is behind answers before it knows that.

**Fix to try.** Have a relay that has just been paused or cut off refuse `Basin-Only-If-Current`, and end the cache's streams, before it sends any overdue `unknown`.
