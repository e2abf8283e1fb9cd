# Bug 2600: witnesses confirm a record that they drop

**Found by** an independent test of the core, beside the fix of [bug 1832](bug-1832-an-old-disk-drops-the-record.md).

**How it shows.** A station records a crest in an outage. It then runs for a while on an empty `data/`, as when its card is not mounted, and gets its own disk back. It sends the crest, the witnesses answer that they have saved it, and it forgets it.
No server ever has the crest. It arrives if the witnesses have restarted before the disk returns, or if the station did not run meanwhile. That breaks P123 and P13: a station is to keep a report until a quorum has it on disk.

**Cause.** `on_late_reports` in `crates/protocol/src/node/late_reports.rs` takes only epochs after `newest_taken`, the last that this station has sent since the witness started. It skips earlier ones as repeats, and still answers `LateReportsSaved`.
One late report from the empty disk is enough to pass the whole record. The test makes sure of that by a short outage, but the start alone had that effect too.

**Fix.** A witness remembers the stretches that a station has sent, and skips only those. Past 32 it joins the nearest two (bug 2763), so a liar still gets no epoch in twice. Asking the archive for each report was rejected, since it would put a read in every message.

**Test.** `interop/test_record_on_a_disk_that_returns.py`, with both controls.
`a_liar_gets_no_more_stored_than_an_honest_station_could_send` demanded that an earlier epoch is dropped, which is this bug. It now demands that the epoch is stored once, and that a repeat stores nothing. A liar's bound is the same: one report for each epoch.
