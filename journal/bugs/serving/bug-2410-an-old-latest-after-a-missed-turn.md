# Bug 2410: a witness that has missed a parked reach's turn gives an old `latest`

**Found by** an independent test of the fixes for bugs 1850 and 2282.

**How it showed.** Two of three reaches were parked, and had no datum. `w1` was down for one turn, and restarted on its own disk. Within four seconds `/healthz` was 200, and `latest` gave the reading from before its stop. The other witnesses' was 22 epochs newer. That lasted until the next turn.
Before the two fixes `latest` was 503 for that time. A witness that has missed no turn gives the newest reading.

**Cause.** The greetings bring the turn's readings without their permits, so the archive holds them back ([bug 2411](bug-2411-a-parked-reach-proves-no-scale.md)).
`no_level_from` counts pages, permits and locks, but no readings, so it can lie before all of them. `lacks_only_parked` then finds no gap and nothing held back below it. The witness counts as current, and `latest` is the newest reading that is not held back.

**A fix to try.** Let `lacks_only_parked` demand that no reading at all is held back. That alone brings bug 2160 back for such a witness, until bug 2411 is mended.

**Test.** `test_a_witness_that_missed_a_turn_gives_no_old_latest`.

**Fix.** The gate that caused it [was removed](../../relays/proofs-of-a-datum.md#why-it-was-removed).
