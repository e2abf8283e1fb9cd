# Bug 2121: an emptied founder of an old reach gets no share (open)

**Found by** a reading of the code against the promises.

**How it shows.** A founder has lost its data and its pinned key, in a reach that release 0.2.0 or an earlier one founded. It waits for the founders' proof of the key, which such a reach does not have, until an operator copies the key to it.

**Cause.** The station cannot tell an old reach from a new one whose witnesses withhold the proof.

**What failed.** The commit "Give an old reach's emptied founder its key" took an order for wire version 12 to mark an old reach. That is false ([bug 2300](bug-2300-an-order-waives-the-founders-proof.md)), and the commit is undone.

**Not taken.** To treat every emptied founder as a later member. A new founder looks the same, so lying witnesses could again give the founders two keys.

**Fix to try.** A statement by the authority that the reach has no proof, or one that names its key.

**Test.** `known_issue_an_emptied_founder_of_a_reach_that_is_older_than_proofs_gets_its_key`.
