# Bug 2121: an emptied founder of an old reach got no share

**Found by** a reading of the code against the promises.

**How it showed.** A founder had lost its data and its pinned key, in a reach that release 0.2.0 or an earlier one had founded. It waited for the founders' proof of the key, which such a reach does not have.

**Cause.** The station could not tell an old reach from a new one whose witnesses withhold the proof.

**Fix.** The rosters tell them apart. Proofs came with version 12 of the wire format, and only an older reach is ever ordered to speak that version. The authority signs that order, so no witness can make it up.
In such a reach a founder that holds no record takes the witnesses' word for the key, as every later member does.

**Not taken.** To treat every emptied founder as a later member. A new founder looks the same, so lying witnesses could again give the founders two keys.

**Left.** A charter that was made under version 11, and got its key only after the order, has proofs and is treated as old.

**Test.** `k4_an_emptied_founder_takes_a_key_without_a_proof_only_in_a_reach_that_is_older_than_proofs`.
