# Bug 211: a recovery undid a calibration in silence

**Found by** an independent test of the operator's tools.

**How it showed.** A calibration was enacted between `recover collect` and the countersigning. The same river was signed at 101,234 mm, and then at 1,234.

**Cause.** A witness checked only that the signer had seen its newest sharing, and a calibration makes none.

**Fix.** A recovery lists the rosters that its signer was shown it to undo. A witness refuses to undo any other.

**Tests.** `o13_a_recovery_undoes_no_roster_that_its_signer_has_not_seen`.

**Cost.** The evidence must then be collected again.
