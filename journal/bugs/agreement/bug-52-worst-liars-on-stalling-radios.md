# Bug 52: the worst liars cost epochs on radios that stall (partly open)

**Found by** the reviews of the last release.

**How it showed.** `basin-sim measure --links field --liars 14 --lie worst --lying-witness --reaches 24 --epochs 40` missed 8 of 960 epochs. With 14 `silent` liars none of those was missed.

**Cause,** from traces. With 14 liars every step needs all 16 honest stations, and a `field` radio stalls for up to 2 s, once in 100 s. So the longer an epoch takes, the likelier it is to meet stalls that reach the deadline.
A lying leader forced the second view and wasted its turn to coordinate, in every epoch, and was never deposed: it showed one station a certificate just before 5Δ, so only 15 complained.

**Fix.** A station that has decided in the first view also complains if it holds no signature at 9Δ (A11). So a leader keeps its place only while its first view is quicker than the second.
The same command now misses 4 of 960, and the median is 1,772 ms, for 2,289.

**Tests.** `a11_the_worst_liars_lose_the_lead_…` in `waiting.rs`, and `a11_a_station_that_has_decided_complains_once_…`. `a6_a_certificate_decides_until_five_deltas_…` now expects that complaint too.

**Cost.** An honest leader is deposed more often beside 14 liars, for one stalled radio can now do it. A new term is 1 KB to each node.
So is one that has yet to learn who spoils its attempts, and the lead can then come round to the liar again. The test at first gave that three epochs, but it can take eight. It now waits for a quick epoch, of 16 at most.
That eased it, so its first form is kept, and is expected to fail: `a11_the_worst_liars_cost_no_more_than_silent_ones_after_three_epochs`.
With no lying witness, 11 of 1,248 such epochs were missed, for 8 before: too few to tell.

**Left.** In each of the four epochs three honest radios stalled. From a moment between 1.2 and 2.3 s after the tick until the deadline, all 16 were never in reach for 80 ms together. They had not been signed before that, because:

- in two, liars had reported lately and now kept silent, so the witnesses waited until the last call ([bug 7](bug-07-late-reports.md)). To wait less would risk a reading out of range;
- in one the lying witness's turn to lead had come round again, and a second view decides nothing before 9½Δ;
- in one the certificate reached a station after 5Δ, which takes the second view too.

No rule of signing can mend those, since a signature takes a round trip to each of the 16. `s2_the_worst_liars_cost_no_epoch_on_radios_that_stall` scripts two such stalls under a lying leader, and is expected to fail.

## Silent liars (open)

**How it showed.** On real processes, with 14 `silent` liars on `field` links, one epoch of 360 was late, twice. Those two were not traced.
In the simulator, `basin-sim measure --links field --liars 14 --lie silent --reaches 24 --epochs 60` has one of 1,440 that is not on time.

**Cause,** from six more such epochs, each with its radios' stalls and its messages. Two were among 204 that were a reach's first or second, and four among 2,520 later ones.
In each, from at most 2.3 s after the tick until the last 50 ms, all 16 honest radios were never in reach for 50 ms together. It had not been signed before that, because:

- in four, a radio stalled in the first 100 ms, and for half a second at least. That costs the first view, and the second decides nothing before 9½Δ, or until 3Δ after an attempt begins with all 16 reports. The next stall came sooner than the signature;
- in one, a radio was stalled at every moment;
- in one, nothing stalled for 2.2 s. But it was one of the first two epochs, so the witnesses waited for the liars' reports until the last call (A8).

No retry was waited for. Whenever a radio came back its step followed within a round trip, or after the Δ that A9 demands, or with the next attempt of A8.
What is left are the waits that keep a level unique and in range, and the round trips to each of the 16. So no rule was changed.

`a8_liars_that_have_just_fallen_silent_cost_no_epoch_on_radios_that_stall` scripts the last case with two stalls at set times, and is expected to fail.
