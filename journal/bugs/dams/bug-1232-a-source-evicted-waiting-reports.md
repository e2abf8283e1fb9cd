# Bug 1232: one lying source cost a dam the first epoch of a calibration

**Found by** an independent test of the clients and connectors.

**How it showed.** The honest source's voucher took 0.5 s or more. Meanwhile the liar sent 512 reports of no station, which its stream's limit just allows. The dam never showed that epoch, and fell to quality 2.

**Cause.** Reports that wait for a voucher or for the time share one queue of 512 among all sources (`Reports::offer` in `crates/dam/src/reports.rs`). The honest ones were pushed out, and no stream repeats them. By the code, the same holds at a start and when a reach grows.

**Fix.** Each source has a queue of its own.

**Tests.** `test_a_lying_source_costs_a_dam_no_epoch_at_a_calibration`, in `interop/test_lying_relays.py`.

**Cost.** Up to 512 waiting reports for each source, and not for all together.
