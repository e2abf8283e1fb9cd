# Bug 55: a reading is first published after the next one, and `unknown` is said of epochs before the first

**Found by** the reviews of the last release.

**How it showed.** Among 14 liars, with one honest station paused, a reading was first published 4 s after the next. A newcomer said `unknown` of epochs before the first, and a server with a fast clock of open ones.

**Cause.** Witnesses sign each permit on its own (S4). A server that knew of a key, but not the first epoch, took every past epoch for the reach's.

**Fix.** The second part only. Such a server now refuses with 503 and no outcome ([bug 14](bug-14-denied-history.md)).

**Tests.** `without_the_first_epoch_…` (`crates/relay/tests/relay/catching_up.rs`). `readings_are_first_published_in_epoch_order` (`crates/adversary/tests/open_epochs.rs`) is expected to fail.

**Cost.** None.

**Left.** **The order is open.** An epoch that has a permit may already be signed in a liar's hands, so it cannot be missed, and must be signed however late.
Strict order therefore means that no later reading is signed, or shown, until it is.
That was tried, by having each witness sign only its oldest permit. This test then passed, but one epoch whose calls are lost stopped all readings and swaps, and
`an_unsigned_permit_outlives_its_stations_and_its_witnesses` failed. Nor would it bind a lying coordinator. It was undone.
An epoch that is not settled yet would have to hold up the reach in the same way, and an undecided one for good. That trades the deadline for the order, and a dam needs the deadline.
No rule can keep both. Say that 14 liars and two honest stations sign an epoch, that the liars keep the signature, and that the witnesses can no longer settle it (K8).
The honest cannot tell that from an epoch that nobody has signed. If they ever sign another, the liars then publish the older one. If they never do, the reach is blocked for good, with every station up.
Streams stay in order: they say `unknown` in the late reading's place. A dam never takes an older reading after a newer.

A server whose own clock is ahead still says `unknown` of an epoch that is open elsewhere. That denies nothing, and the outcome follows.
