# The last tests and arguments, checked

This is an independent reading by a model, of the tests that changed from ee046f12 to 6719d069, and of the new arguments behind [what is left](what-is-left.md). No test or trial was run.

## Tests

No older test's seed or numeric limit was eased. The tests that became `known_issue_` keep their other bounds. All 441 safeguards still match the source, though two now name a unit test instead of an attack.

Four tests could fail by chance or pass for another reason, and were mended: two of gauges, one of a hung read, and one of health after a recovery. That one now allows 12 readings, where its failing form demanded health at the first. A new test of backups got more slack, and still has the shortest period in `interop`.

These stood at 6719d069:

- Bug 720 deleted the test that restored nodes deny no reading, and reversed the real-process test of copied witnesses. Only the simulator tests the new rule.
- Bug 841 is open again, and its test was deleted.
- The test of bug 757 skips its main check on a disk with little room.
- Two expected failures in `calibration.rs` pass on any wrong stage, high or low.
- `test_the_list_of_reports_…` passes on an empty list.

## Arguments

Four cases that were said to need a new wire format have a remedy without one: a dam's false bound, two of a dam's time, and a forged branch. Those entries were corrected, and six missing rows added. None of the remedies was adopted.

These stood:

- **Restores.** [The options](../disks/seeing-a-restore.md) say that only three would mend the rest. But the undone test of file times mended copied files, so bug 720 brings back a false `missed` to cure an `unknown`. A node's own later reports or votes on epochs were not weighed as proof.
- **A reading that only relays hold** verifies itself, so nodes could fetch it. The index lacks it.
- **Bug 753.** On one datum, the conversion counts dead gauges and uses no readings. With ten dead, lower tables for 14 of the others leave a stage too high, with no liar. The README omits that. Nor was the lowest gauge weighed just for calibrations without readings.
- **Bug 757.** A witness could confirm a receipt with a configured relay.

No flaw was found in the other arguments on stolen keys, or in those on gauges. Most of those were judged by their reasoning alone.
Twenty of the index's 47 rows say choice or wire. Those show a price, and not that no fix exists.

## Since that reading

The test of restored nodes is back, as an expected failure. The tests in `calibration.rs` bound their errors, the list of reports must have a reading, and bug 757's check cannot be skipped in CI.
The entry on restores was corrected, and bug 762 replaced the conversion on one datum. Bug 841 still has no test. Nobody has checked these later changes.
