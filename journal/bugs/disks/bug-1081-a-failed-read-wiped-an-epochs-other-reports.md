# Bug 1081: one failed read wiped an epoch's other reports

**Found by** an independent test of failed reads.

**How it showed.** A late report came while the relay's reads failed with ENOMEM. The five other reports of its epoch were then zeros.

**Cause.** A write read all entries of the epoch, changed one, and wrote them all back.

**Fix.** It writes only the new entries, and reads nothing.

**Tests.** `a_new_report_changes_no_byte_of_the_others`.

**Cost.** One write for each run of seats, in place of one read and one write.
