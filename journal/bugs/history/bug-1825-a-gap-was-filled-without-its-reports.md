# Bug 1825: a relay served a reading from a gap long before it had the reports

**Found by** an independent test of the relays, as a lead.

**How it showed.** A relay fetched a new reading that no stream had brought. It asked for the reports up to six periods later, and did not sync them.

**Cause.** Only the stream's path waited for reports.

**Fix.** For a reading of the last 24 epochs, the relay first asks the same source for the reports, for up to 500 ms, and syncs them. The witnesses' systems have written older ones out.

**Test.** `a_reading_that_fills_a_gap_comes_with_its_reports` in `crates/relay/tests/relay/handover.rs`. It does not cut the power.
