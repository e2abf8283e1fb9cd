# Bug 133: a witness that had lost its newest record wiped its parts

**Found by** a tester of the core, on real processes.

**How it showed.** Two of five stations were without their disks. Two witnesses restarted in turn, each with one bit flipped in its journal, and wiped all their parts, though those were sound.
The absent stations' shares were gone for good.

**Cause.** Without its newest record, a witness knew of no such sharing, and took that for an erasure.

**Fix** (K5, `cannot_judge` in `log/admission.rs`). A part whose record or roster the witness lacks is kept until it has those. It is the same test by which such a part is not taken from a peer, so a liar can add none.

**Cost.** A witness that loses its record while it wipes an erased sharing finishes only when a peer has given it the record again.

**Test.** `k5_a_witness_that_has_lost_its_newest_record_keeps_its_parts`, in `adversary/tests/kept_parts.rs`, fails without the fix.
