# Bug 2763: witnesses confirm and drop a record that lies between two stretches

**Found by** an independent test of the core. It is what the fix of [bug 2600](bug-2600-witnesses-confirm-a-record-that-they-drop.md) left.

**How it shows.** The scene is that of bug 2600, with one short outage before it. The disk that returns sends its crest, the witnesses confirm it, and no server has it. It arrives if the witnesses have restarted. That breaks P123 and P13.

**Cause.** `Taken::add` in `crates/protocol/src/node/late_reports.rs` joins stretches in adjoining minutes, so up to two minutes that nobody has sent count as taken. By the code, joining the oldest two of 17 does the same to a gap of any length.

**Fix.** Stretches are joined only past 32, and then the nearest two, which are mostly two messages of one record. A gap can still close once there are 31 wider ones.

**Test.** `interop/test_record_between_two_stretches.py`, with a control.
