# Bug 1086: a witness fetched readings from a station before their datum

**Found by** an independent check of the promises.

**How it showed.** A witness had missed a change of datum. A station answered its question for readings, and it served them on the old datum.

**Cause.** Three senders held readings back by the receiver's last position, which a station does not know.

**Fix.** Readings name the roster that began their datum, and a receiver that lacks it drops them. The three checks are gone. **A lying sender can leave the name out, and that stays open.** [The design](../../disks/an-error-is-not-an-absence.md) says why.

**Tests.** `o11_a_witness_that_lacks_a_calibration_takes_no_reading_on_its_datum`. `known_issue_a_lying_witness_gets_no_reading_served_before_the_roster_of_its_datum` shows what is left.

**Cost.** One byte in each message of outcomes, and three after a change of datum. It changes the wire format.
