# Bug 2066: a warning outlasts its flood after a relay has lost its `pin_dir`

**Found by** an independent test of the core, in [a record](../../testing/a-record-of-b1f71a11.md). It was seen once, and has no script of its own.

**How it shows.** A relay lost its `data_dir` and its `pin_dir`, 22 s after its peer had been emptied. Eighteen seconds later, consumers of that relay and of the cache still held a warning, though the river was well below its stage. That breaks P87.

**Cause.** Not traced. The relay derives its messages again, and probably gives that warning another identifier, which its all clear then names in place of the old one.

**A way to it, and its fix.** A relay that lacks a flood's start warns under a name of its own. Its peer hears of that name, and ends it. But the relay, once it has lost its alerts, learns only the peer's own messages, so its consumers keep the warning.
A relay now also tells its peers of the other relays' warnings that its all clear has ended (`Given::told`). The emptied relay then repeats its all clear with that name. Whether the record's case was this one is not known. A name that no living relay has heard still stands until it expires.

**Test.** `a_relay_that_has_lost_its_alerts_ends_its_own_warning_by_its_peers_all_clear`.
