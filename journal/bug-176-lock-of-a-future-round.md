# Bug 176: a lock from a moment of fast clocks stops the log (open)

**Found by** a tester of the fixes, on real processes. The code before those fixes has it too.

**How it shows.** Every clock of a reach was a year ahead for 3 s. Readings went on, but no page came again, and restarts did not help. No answer was wrong.

**Cause.** The step makes the daily sharing due. If its plan is locked and the clocks go back before it is settled, that lock is of a round of next year.
A leader cites only locks of earlier rounds (C4), and this one bars every other record. That was inferred from the tester's runs, and the test builds it directly.

**No fix has been built.** A leader could cite such a lock as grounds that unlock nobody, which seems safe. But if two witnesses have locked another record since, they would then bar the one and the leader would never cite the other, where today that other is settled.
It changes the consensus, and was found too late for anybody to attack it.

**Test.** `c4_pages_go_on_after_a_record_was_locked_while_all_clocks_were_ahead` is expected to fail.
