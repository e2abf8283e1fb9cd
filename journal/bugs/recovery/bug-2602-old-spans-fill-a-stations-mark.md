# Bug 2602: after eight outages, a station that is put back drops its record again (partly open)

**Found by** an independent test of the core, beside the fix of [bug 1832](bug-1832-an-old-disk-drops-the-record.md).

**How it shows.** A station has had ten outages of nine epochs, at any time in its life. It then records a crest in a long outage. Its link returns, and it reports again.
Before it has sent the crest, a release's trial on a copy of its data ends, or its disk is put back to a copy from the outage's end. The relay never gets the crest. Without the earlier outages it does, in both scenes.
A clock that was once a day ahead for eight epochs does the same harm. That breaks P123 and P13, and the runbook's word that a station keeps its record "however the trial ends".

**Cause.** Both are in `Sampled`, in `crates/protocol/src/restart/sampled.rs`.

- Nothing removes a span once its entries have been delivered, and `shorten` drops the shortest of nine. A new span begins with one epoch, so it is the shortest, and goes at once. After eight spans of two epochs or more, no new one can ever grow.
- An entry that a fast clock has dated moves `before` into the future, and nothing moves it back. Until that time comes, `add` strikes every epoch.

So `is_once` is false for the whole outage, and `send` drops each unsigned entry up to the last report.

**Fix.** The newer half of the spans is spared, and the shortest of the others goes. To drop the oldest would let a flapping link push out the outage that is still being sent.

**The fast clock stays open,** since its fix needs a new format of the mark. It takes a clock that was ahead, and then an outage and an old disk, all before that wrong date comes.
The mark cannot tell an epoch below `before` that was never used from one that was struck.

- **A second range works.** "Let a station's mark name the epochs that a fast clock skipped" saves the longest run that a clock has jumped over. With it the crest arrived in the simulator, and four other tests of old disks passed. It adds a field to the mark, so it was removed again. It has no reader for the present marks, and no random test yet.
- **That range cannot live in memory.** The step that sets the clock right makes the node start afresh.
- **`before` cannot simply go back.** A disk from the fast clock's time has unsigned entries of future epochs. If a later outage recorded and sent those epochs, that disk would sign them a second time.

**Test.** `interop/test_record_after_many_outages.py`, where the fast clock is expected to fail, and `a9_an_outage_counts_after_any_number_of_longer_ones_and_through_a_flapping_link`.
The simulator shows the fast clock in `known_issue_a_station_that_is_put_back_keeps_its_record_after_a_fast_clock`.
