# Bug 2063: an emptied relay tells the duty officer of a stage that was not reached

**Found by** an independent test of the core, in [a record](../../testing/a-record-of-b1f71a11.md), where it happened three times.

**How it shows.** A flood passes the duty officer's stage, and both notices go out. Later the relay loses its `data_dir`, or is put back, and keeps its `pin_dir`. It then posts a new notice:

> the river has reached the Major flood stage of 6.00 m, which is not published. It stood at 5.70 m at … Go to high ground now.

Two more notices of a fall follow, out of order. The false one was marked `superseded` in each case that was seen. That breaks P131 and P68.

**Cause.** The relay copies readings sooner than their reports. A level without reports ends a stage only a tolerance further down (N40). So `Teller::observe` in `crates/residents/src/notices/teller.rs` sets `held` to the stage at the turn that had said it was over.
The next reading then differs from what was said, and is told as "reached". A turn has `is_proved` for a rise, and nothing like it for a fall.

**Fix.** A turn notes whether its reading was below every higher stage (`is_capped` in `notices/stages.rs`). Weaker evidence of that reading then holds no higher stage. That also covers a bracket that is wider for lack of reports. "Reached" is still said of a reading within the hysteresis, where a stage is told again after a change of status.

**Test.** `interop/test_notices_after_a_lost_disk.py` shows it, beside a control, as does `an_emptied_relay_tells_of_no_further_flood_while_it_lacks_the_reports`. Its history is so short that it must hold the witnesses' reports back for 4 s. With nine stations and 370 epochs of history, emptying the relay was enough.
