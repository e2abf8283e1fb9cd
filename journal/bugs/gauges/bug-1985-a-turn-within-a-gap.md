# Bug 1985: `calibrate fit` counts a turn that lies in a gap of the station's record

**Found by** an independent test of the fix for bug 1887.

**How it showed.** A newcomer's record ended at the crest of a rise of 2 m, and went on once the river was back at low water. It got a table that was 20 to 60 mm off, in eight fits with lags of 300 and 600 s. One sample after the flood is enough. Without that sample it gets no table, and with the whole flood its table is within 9 mm.

**Cause.** `Series::turn_mm` in `operate/calibrate/series.rs` counts a fall between two samples that are hours apart. No sample lies on that fall, so it shows nothing of the lag.

**Fix.** Rises and falls count only within stretches that have no gap over `MAX_GAP_MS`.

**Test.** `test_a_fall_within_a_gap_gives_no_table` in `interop/test_fit_of_a_rise.py`.
