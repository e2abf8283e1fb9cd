# Bug 2630: `audit` calls two true exports that are joined forged

**Found by** an independent test of the proof of an export's datums.

**How it shows.** A reach has a datum. Two exports with dates cover adjoining pages, as monthly ones do, and each passes alone. Joined by `cat`, they fail with `its proof of the datums is forged, or lacks a roster`, also with `--part`. So an archive that is kept in pieces cannot be audited whole. The manual does not promise that it can, but the accusation is false.

**Cause.** `Proof::take` refuses any part after a voucher.

**Fix.** A part that follows a voucher begins a new proof, and each proof is judged against its own export's readings. The file proves no more than its first export that leaves a doubt.

**Test.** `exports_that_are_joined_are_each_judged_by_their_own_proof`.
