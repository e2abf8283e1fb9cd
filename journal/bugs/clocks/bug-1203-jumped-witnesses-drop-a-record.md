# Bug 1203: witnesses whose clocks have jumped answer for reports that they drop

**Found by** an independent test of the core.

**How it showed.** The five witnesses' clocks jumped 61 days ahead, as by one bad time server. The reach stopped, as it should, and a crest passed. The stations' clocks were right, and they sent their records.
The witnesses answered that they had saved them, and saved none. Once the clocks were set back the readings resumed, but the crest was gone for good.
That breaks P123, P73 and P13. With a jump of 59 days the relay gets every crest. It also showed with 30 stations at the default period.

**Cause.** `on_late_reports` in `crates/protocol/src/node/late_reports.rs` drops what is over 60 days old by the witness's own wall clock, and answers all the same. It does not look at the jump that the witness has noticed.

**Fix.** The age counts from the witness's newest outcome.

**Test.** `test_witnesses_whose_clocks_jump_ahead_drop_no_record` in `interop/test_records_and_clocks.py`. The simulator's test is `witnesses_whose_clocks_are_far_ahead_lose_no_crest`.

**Cost.** A witness without outcomes takes reports of any epoch since the founding, at the same bounded rate.
