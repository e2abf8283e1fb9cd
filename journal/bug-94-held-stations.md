# Bug 94: liars chose when a station learned the time

**Found by** the simulator, on seed 20270460.

**How it showed.** A reading was 491 mm out of range, with one witness honest and up and no station out. The left-hand column promises an exact one.

**Cause.** Since [bug 5](bug-05-early-signatures.md) a station is silent and deaf until an outcome, a record or two witnesses prove the time (T1). One honest witness is no proof, so the
liars choose the moment. In that run the honest reports went out at 2Δ, missed the honest witness's view, and were not noted (A7). Scripts found two more ways.
Two stations that learn the time just before 6Δ have not heard the view. And a liar can take its word back for a moment, while the view is shown.
A certificate can be missed in the same two ways, so by reading Unique was at risk too.

**Fix.** A station takes part in an epoch's agreement only if it knew the time Δ before the tick, as with a roster or a term. It then takes part throughout. One that learns it later only reports.

**Tests.** `adversary/tests/clocks/held_stations.rs`: each of the three ways, with 8 and 30 stations and three lying witnesses, and with two lying and one down. The seed passes. The judge is unchanged.

**Cost.** A station that has had no outcome and no word for two epochs, and is reached again during one, decides from the next. That is within the two epochs for which it is out.
Over the simulator's first 60 seeds, storms included, 81.5% of epochs were on time, against 82.6% a few commits before. None that was owed was lost.
A tester of this fix showed that the right-hand cell of On time does owe the epoch of such a return, which was signed before. `t1_stations_that_are_back_after_three_ticks_…` is expected to fail.
The fix stays, since a wrong reading is worse. A quorum's word cannot let such a station in, for three lying witnesses are one.

**Left.** The liars can tell two honest stations the time, and keep it from the other 14. Those two see 14 lies and two true reports, and decide within the tolerance.
It takes just one honest witness up, two that lie, and over 7 lying stations. `t1_two_stations_that_alone_are_told_the_time_decide_no_lie` is expected to fail, and the judge still owes such an epoch.

No rule on what a station hears today can mend that:

- *The two cannot refuse.* They see the same if the 14 that are missing are silent liars, and the one witness that speaks for them lies. There a reading is owed.
- *The 14 cannot report.* One witness bears their clock out, and three give an earlier time. A station whose clock has drifted ahead sees the same, beside one liar.
  Its monotonic clock has drifted too, so a proof that is carried forward by that brings bug 5 back.
- *A later view is no help,* since the liars can keep the time back for the whole epoch.

It is not forced, though. Witnesses could sign their word, and a station could post its proof of the time Δ before the tick, for the honest witness to pass on. Then if one takes part, all report.
That changes the wire, and needs a way to pass on each of the three kinds of proof in time. It has not been built.
