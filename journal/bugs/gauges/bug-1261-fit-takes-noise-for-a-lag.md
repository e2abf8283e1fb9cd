# Bug 1261: `calibrate fit` takes noise for a lag, and writes a wrong table

**Found by** an independent test of the operator's tools.

**How it showed.** Newcomers were fitted as in "A replacement station", on six hours of a river that only fell, by 5 mm a minute at most. All gauges showed the same water, with 4 mm of noise. The command found lags of up to 805 s, and wrote tables that were up to 92 mm off, with a `STEADY_MM` of 6 to 8. It refuses a gauge that is 50 mm off. On three hours of a rise of 1 m an hour, tables were up to 218 mm off, and `STEADY_MM` was `-`. On a recession the slope is wrong too, so the error grows beyond the record.

**Cause.** Unless the river turns, a lag cannot be told from another zero or slope, so every lag fits. `best_lag` in `operate/calibrate/curve.rs` charges only 0.09 mm for 900 s, which noise outweighs. The residuals are then taken with that lag, and hide the error.

**Fix.** No lag is sought unless the reference both rises and falls by 100 mm. A lag must also lower the mean residual by 3/√n of itself, for n samples.
A first try had no test of the turn, and also compared the lag with half the reference's interval, where interpolation smooths the noise. Noise still won a lag of 450 s in one record of 60, and true lags were cut to 30 s, which put tables 34 mm off where 30 are allowed.

**Test.** `test_newcomers_tables_are_right_if_the_river_only_falls`. Its control is `test_newcomers_tables_are_right_if_their_record_has_a_crest`. Also `noise_is_no_lag_on_a_river_that_never_turns` and `a_crest_shows_a_true_lag`.

**Cost.** None measured. A true lag still cannot be seen on a river that never turns, and the table is then off by what the river moves in that time.
