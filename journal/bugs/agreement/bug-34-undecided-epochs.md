# Bug 34: a dead witness and a lying one stopped the pages for good

**Found by** the reviews of the last release.

**How it showed.** One witness dies. The liar withholds its votes on one epoch. `swap` replaced the dead one and said that it was no longer needed.
The epoch stayed `unknown`, and no page was ever signed again, even with the liar replaced too.

**Cause.** Only an epoch's own witnesses can settle it (R3), and a page waited for every outcome. The two that are left cannot settle it, for neither knows that
the other is not the liar. `swap` took a leaver's silence for its consent.

**Fix.**

- A page may list an epoch as undecided (K8, `history/undecided.rs`). The authority must have removed one of its witnesses. Each witness that prevotes the page
  has seen 24 epochs signed since, and holds no outcome, permit or precommits for it. A station refuses if it had the reading by the deadline.
- `swap` releases a leaver only when two witnesses sign that no earlier epoch is open. Otherwise it names those epochs after 15 s, and says that the leaver is still needed.
  It returns 0 in both cases, as the contract demands. A first fix waited instead, and so hung for ever beside a dead witness.
- Stations keep a removed witness as a peer while such an epoch is open. Without that, a leaver that was started again could never vote (C5).
- A liar could show precommits to a few stations and keep the permit. That epoch can be neither missed nor undecided. A witness now completes the permit with the decides in its lock (S4).
- `export`, `audit` and `/healthz` know of undecided epochs. Nodes stop asking for an old one, unless a client asks.

**Tests.** The `k8_` and `r4_` tests of `adversary/tests/open_epochs.rs`, and on real processes `k8_a_dead_witness_is_replaced_…` in `basin/tests/cli/swaps.rs`.
The review saw these scenes fail on 6cf2866. It demanded an outcome for the epoch; the tests now demand every page, with just that epoch undecided.
The scenes of the third and fourth points failed here before their fixes. There are `k8_` tests in `protocol` and `relay` too, and five safeguards.

**Cost.** A page has a new field, on the wire and on disk. Its signed text and its JSON are as before unless an epoch is undecided. The `keys` document has `open_epochs`.
Such an epoch stays `unknown` for good, and its page can be 24 signed epochs late. A relay asks its witnesses for it every 5 s, for good.

**What is left.**

- Pages wait until the authority removes a witness. A dead one that nobody replaces looks like one that will be back.
- If a witness is removed while another stays away for 24 signed epochs and until the page is due, the epoch is undecided, though that one's return would have settled it.
  Those that are left see just what they would beside a dead leaver and a silent liar.
- A liar can keep a proof of `missed` to itself, or a permit that no honest station has signed by. The epoch is then undecided, and no reading is signed after its page.
- A station that has restarted does not know which readings it had in time. It then checks only the removal, and relies on the witnesses for the rest.

**Checked by somebody else.** That an undecided epoch stays `unknown` takes two faulty witnesses here, which is beyond the README's bounds, and [guarantees.md](../../../docs/guarantees.md#what-a-servers-answer-means) names it as an exception. Neither claims otherwise.
