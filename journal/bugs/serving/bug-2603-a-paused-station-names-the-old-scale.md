# Bug 2603: a paused station gives a new reading with the old scale

**Found by** an independent test of the core, in [a record](../../testing/a-record-of-b8391fd2.md).

**How it shows.** A station is paused across a calibration that keeps the datum. As it resumes, `latest` gives a reading on the new tables, and its `Basin-Scale` names the calibration before. No node lies.
That lasted up to 64 ms, and showed in eight of nine calibrations beside three paused stations. It showed in none of six that also changed the datum. That breaks P121 and P11, by the header's description in `docs/openapi.yaml`.

The level and the datum are right. By its code a dam proves the scale itself, so only other clients that trust the header, or a stream's `scale`, are misled.

**Cause.** `DatumChanges::of` in `crates/protocol/src/node/datums.rs` lists only the rosters that change the datum. So a reading may overtake a roster that changes only the scale.

**Fix.** It lists every roster that changes the scale. The message is the same.

**Test.** `o11_a_witness_that_lacks_new_tables_takes_no_reading_on_their_scale`, in the simulator.
