# Bug 1850: a lying witness had a reading served 300 m off (partly open)

**Found by** a review of the known issues.

**How it showed.** A relay missed a calibration. A lying witness gave it the next reading and named no datum, and the relay served that level on the gauges' own zero.

**Cause.** No signature covers a datum, and the receiver's check rests on the sender's word.

**Fix.** [One gate for every reading](../../disks/an-error-is-not-an-absence.md#datums) had been dropped: it costs a metered station a question in each epoch, and denies readings to a server that hears one witness. Both costs go if only a reading that leaps by over 10 m is doubted. The archive then closes the gate that it has for lost rosters, at every role, until a roster, the reports or a quorum explains the leap.

| Option | Result |
|---|---|
| Ask all sources for rosters before a relay records a reading without reports | Not built. It changes nothing while the liar alone is heard, and silent sources would hold each such reading for 3.5 s |
| Leave the leaping reading a gap, in the relay and in the protocol | Not built. It takes two mechanisms, and the protocol has no round by which to accept a true leap |
| **Record it, and close the archive's gate** | Chosen |

**Test.** `a_reading_that_leaps_waits_for_the_roster_that_a_lying_witness_hides`, and two of true leaps, in `crates/relay/tests/relay/calibration.rs`.

**Cost.** A true leap of over 10 m stops a server's levels for one round trip, unless it holds the reports. One that hears no quorum and gets no reports stays so.

**The second fix.** A relay now records no reading until its reports or a quorum's word prove its scale, however small the step: [decision](../../relays/proofs-of-a-datum.md#at-a-relay). A leap is noted on disk, so a restart opens no gate.
The tests are `a_lying_witness_gets_no_reading_served_after_the_least_change_of_datum_or_a_restart`, `one_honest_witness_proves_a_reading_by_its_reports_or_by_the_others_word` and `a_leap_is_still_held_back_after_a_restart`.
A relay that gets a reading with neither proof now leaves it a gap, and warns of no flood by it.

**A third fix was undone.** A station or witness held a reading back from clients until a quorum's votes or word proved its scale. That gave [wrong answers with no liar](../../relays/proofs-of-a-datum.md#why-it-was-removed).

**Left.** A change of datum of under 10 m, or no earlier reading, at a station, a witness, or a relay that holds no report at all (`known_issue_a_lying_witness_gets_no_reading_served…`).
