# Bug 1925: the witnesses of a closed reach take no record from a leaver

**Found by** an independent test of the fix of bug 1821.

**How it shows.** A station is cut off through a crest, and swapped out. The reach then closes. When the station is back it reaches all five witnesses, and none takes its record. By the code, it destroys its identity after a day. After the swap alone, or the closing alone, the crest arrives. All clocks are right.

**Cause.** `answer_at_rest` drops `LateReports` from anybody who is not in the last roster. Only `on_caller` got the exception for leavers.

**Fix.** `answer_at_rest` hands records and questions about the time to `on_caller`, so one rule serves both.

**Test.** `crates/adversary/tests/parking/last_records.rs` crosses a swap, a closing and both with four clocks and three kinds of parking. On real processes: `test_a_leaver_gives_its_record_after_the_closing`.
