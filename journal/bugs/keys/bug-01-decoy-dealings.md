# Bug 1: decoy dealings

**Found by** the reviews of the last release.

**How it showed.** One lying station and one lying witness founded a key of which nobody held a share. With 14 liars they stopped every resharing, and nobody was barred.

**Cause.** A station had room for two dealings of a dealer, whoever gave them. The lying witness filled it with two sound ones. The other witnesses held a third, bad one.
No station saw that, so nobody complained, and it ripened by age.

**Fix.** A station has room for two from each witness (`log/admission.rs`). An honest witness holds two at most, so a station sees all that any honest witness holds.
At the founding nothing ripens by age any more either ([bug 10](bug-10-silent-founders.md)).

**Tests.** In `adversary/tests/attacks/dealings.rs`: `k3_k4_one_liar_and_one_witness_cannot_found_a_key_that_nobody_holds` and `k4_liars_and_one_witness_cannot_stop_every_resharing`.
The review saw both fail on 6cf2866. Safeguard `k3-room-for-each-witness`.

**Cost.** Liars can make a station fetch eight dealings of each of them in a plan, where it was two. A witness keeps four times as many acknowledgements at most. No format changed.

**Left.** After the founding a dealing still ripens by age, so on a narrow link a bad one may get into a sharing. The older sharing is then kept, and the late complaint causes a new plan.
