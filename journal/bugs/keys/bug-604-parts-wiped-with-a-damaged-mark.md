# Bug 604: a witness with a damaged mark wiped its spare parts, and the key was lost

**Found by** an independent test of the operator's tools.

**How it showed.** Four of seven stations and two witnesses lost `data/`, and a bit flipped in those witnesses' marks. At their start they wiped `identity.r01.parts`.

**Cause.** Without a mark nothing was restored, so that the disk would look empty, and what was not restored was erased.

**Fix.** The parts and dealings stay, and the machine gets them in memory, with a blank mark that has no copy. It then counts as reinstalled, as before.

**Tests.** `k5_a_witness_that_has_lost_its_mark_too_keeps_its_parts_and_gets_no_mark`.
