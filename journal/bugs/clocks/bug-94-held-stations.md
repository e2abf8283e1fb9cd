# Bug 94: liars chose when a station learned the time

**Found by** the simulator, on seed 20270460.

**How it showed.** A reading was 491 mm out of range, with one witness honest and up and no station out. The left-hand column promises an exact one.

**Cause.** Since [bug 5](bug-05-early-signatures.md) a station is silent and deaf until an outcome, a record or two witnesses prove the time (T1). One honest witness is no proof, so the
liars choose the moment. In that run the honest reports went out at 2Δ, missed the honest witness's view, and were not noted (A7). Scripts found two more ways.
Two stations that learn the time just before 6Δ have not heard the view. And a liar can take its word back for a moment, while the view is shown.
A certificate can be missed in the same two ways, so by reading Unique was at risk too.

**First fix.** A station takes part in an epoch's agreement only if it knew the time Δ before the tick, as with a roster or a term. It then takes part throughout. One that learns it later only reports.

**Tests.** `adversary/tests/clocks/held_stations.rs`: each of the three ways, with 8 and 30 stations and three lying witnesses, and with two lying and one down. The seed passes. The judge is unchanged.

**Cost.** A station that has had no outcome and no word for two epochs, and is reached again during one, decides from the next. That is within the two epochs for which it is out.
Over the simulator's first 60 seeds, storms included, 81.5% of epochs were on time, against 82.6% a few commits before. None that was owed was lost.
A tester of this fix showed that the right-hand cell of On time does owe the epoch of such a return, which was signed before.

**What that left.** The liars can tell two honest stations the time, and keep it from the other 14. Those two see 14 lies and two true reports, and decide within the tolerance.
It takes just one honest witness up, two that lie, and over 7 lying stations.

No rule on what a station heard then could mend that:

- *The two cannot refuse.* They see the same if the 14 that are missing are silent liars, and the one witness that speaks for them lies. There a reading is owed.
- *The 14 cannot report.* One witness bears their clock out, and three give an earlier time. A station whose clock has drifted ahead sees the same, beside one liar.
  Its monotonic clock has drifted too, so a proof that is carried forward by that brings bug 5 back.
- *A later view is no help,* since the liars can keep the time back for the whole epoch.

**Second fix: a proof can be passed on** (T1, `node/time.rs`). Witnesses sign their word. A node that lacks a proof for the next epoch asks, a witness asks the stations too, and whoever is asked gives one
as soon as it has it. So if one timely station takes part, all report. A record is no longer a proof, since it travels too slowly. A permit is one, since whoever holds it takes no `missed` for that epoch.

That also gives back the epoch of a return. A station now listens without a proof, so liars cannot make it deaf. If it learns the time late it may still decide, unless a witness has said
that it was asked for a proof and had none by the tick. A lone honest witness says just that when reports may have been kept back. Three honest ones always have a proof.
A liar that says it stops only stations that were out.

**Tests.** `t1_two_stations_that_alone_…` and `t1_stations_that_are_back_after_three_…` were expected to fail, and pass. New are `t1_a_proof_that_only_liars_have_signed_…`, `t1_a_bare_quorum_that_is_back_…`
and `t1_a_witness_that_was_cut_off_…`. The tester's cut over three ticks, on real processes, is signed 3 times of 3.

**Cost.** The messages are now version 6. `Time` is 64 bytes longer, and whoever asks is also sent a proof, of 80 to 250 bytes, by each witness. Nothing is sent while outcomes come on time.
