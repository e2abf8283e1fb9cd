# Bug 2630: `audit` calls two true exports that are joined forged

**Found by** an independent test of the proof of an export's datums.

**How it shows.** A reach has a datum. Two exports with dates cover adjoining pages, as monthly ones do, and each passes alone. Joined by `cat`, they fail with `its proof of the datums is forged, or lacks a roster`, also with `--part`. So an archive that is kept in pieces cannot be audited whole. The manual does not promise that it can, but the accusation is false.

**Cause.** `Proof::take` refuses any part after a voucher.

**Fix.** None yet. To try: judge the readings so far at each voucher, and begin a new proof.

**Test.** None. It takes two pages.
