# Bug 2760: witnesses whose clocks jump ahead misdate or destroy a closed reach's last record (open)

**Found by** an independent test of the core, in the fix of bug 2563, which brought it.

**How it shows.** A station starts in an outage on a right clock, and records a crest. Its reach closes. Its link returns while the witnesses' clocks have jumped ahead, and they are set right seconds later.
After a jump of 10 s the relay has the crest 20 epochs late, where the river was calm. After a jump of an hour the record is dropped. Before that fix, both runs gave the crest with its true date. That breaks P123 and P13, in the fault that P93 bears.
The entry of bug 2563 admits the wrong date as a cost, but not the loss.

**Cause.** `time_if_slow` in `crates/protocol/src/station/leaving.rs` lets the closed reach's last outcome stand for every later one. That outcome says nothing of the present, so the witnesses' word alone makes a right clock slow.
`date` then moves the entries ahead, and `end_before` erases those that pass the closing.

**Fix to try.** Use the last outcome only while the station's clock shows an epoch before the closing, since only then is it proof. Otherwise take no time from a witness whose own clock has jumped (T2). Erase no entry by a date that only the witnesses give.

**Why the fix of bug 2563 stays.** That bug lost the crest for one slow clock. This one takes three witnesses' clocks that jump in the seconds in which the record comes, and the first cure above would give up the slow clocks that show a time after the closing. No cure was built.

**Test.** `interop/test_last_record_beside_fast_witnesses.py`, with a control.
