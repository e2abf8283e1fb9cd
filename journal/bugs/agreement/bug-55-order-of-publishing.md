# Bug 55: a reading is first published after the next one, and `unknown` is said of epochs before the first

**Found by** the reviews of the last release.

**How it showed.** Among 14 liars, with one honest station paused, a reading was first published 4 s after the next. A newcomer said `unknown` of epochs before the first, and a server with a fast clock of open ones.

**Cause.** Witnesses sign each permit on its own (S4). A server that knew of a key, but not the first epoch, took every past epoch for the reach's.

**Fix.** Such a server now refuses with 503 and no outcome ([bug 14](../serving/bug-14-denied-history.md)).
And a witness keeps back a reading that it has had signed while it holds an unsigned permit of an earlier epoch, until three periods after that one's deadline (S4).
Within the bounds each permit is signed by its deadline, and then nothing waits. A first try did not begin the later signing at all. Stations then did not save those precommits, and `c5_k8_precommits_that_cannot_be_signed_…` failed.

**Tests.** `without_the_first_epoch_…` (`crates/relay/tests/relay/catching_up.rs`). `s4_readings_are_first_published_in_epoch_order` (`crates/adversary/tests/open_epochs.rs`). `…_however_long_one_is_held_up` is expected to fail.

**Cost.** A reading that cannot be signed makes up to three later ones late. Over 60 seeds of the simulator, as many epochs were on time as before.
But a tester of the fix found that it costs more in the bug's own case, which is beyond the bounds: with one seed, 31 of 64 epochs were on time, where 39 had been.

**Left.** **The order is open** if a reading is held up for longer, if its epoch has no permit yet, or if a witness that lies or lacks that permit has the later one signed. An epoch that has a permit may already be signed in a liar's hands, so it cannot be missed, and must be signed however late.
Strict order therefore means that no later reading is signed, or shown, until it is.
That was tried, by having each witness sign only its oldest permit, for however long. But one epoch whose calls are lost stopped all readings and swaps, and
`an_unsigned_permit_outlives_its_stations_and_its_witnesses` failed. Nor would it bind a lying coordinator. It was undone.
An epoch that is not settled yet would have to hold up the reach in the same way, and an undecided one for good. That trades the deadline for the order, and a dam needs the deadline.
No rule can keep both. Say that 14 liars and two honest stations sign an epoch, that the liars keep the signature, and that the witnesses can no longer settle it (K8).
The honest cannot tell that from an epoch that nobody has signed. If they ever sign another, the liars then publish the older one. If they never do, the reach is blocked for good, with every station up.
Streams stay in order: they say `unknown` in the late reading's place. A dam never takes an older reading after a newer.

A server whose own clock is ahead still says `unknown` of an epoch that is open elsewhere. That denies nothing, and the outcome follows.
