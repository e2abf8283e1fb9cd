# Bug 1231: a dam's epoch and level went back when it learned the time better

**Found by** an independent test of the clients and connectors.

**How it showed.** A dam had the time from a slow source, so its last reading expired early. The next epoch was not signed, and the dam showed its bracket: 1,150 mm at quality 6. Then a quick source came back. For seconds the registers showed the epoch before again, with 1,100 mm at quality 1. Nobody lied.

**Cause.** `Status::shown` in `crates/dam/src/status.rs` prefers a good level whenever it is fresh, and a tighter bound on the time makes an expired one fresh again.

**Fix.** `Status::shown` gives no level of an earlier epoch than the last one shown. Ending the good level was tried first, but that also took `good_until_ms` out of the MQTT message, where it is still true.

**Tests.** `test_a_dams_epoch_does_not_go_back_when_it_learns_the_time_better`, in `interop/test_lying_relays.py`.

**Cost.** For that one epoch the dam stays at quality 6, where it went back to quality 1.
