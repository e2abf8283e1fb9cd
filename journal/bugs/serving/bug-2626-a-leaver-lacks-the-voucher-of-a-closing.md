# Bug 2626: a leaver never fetches the voucher of a closing

**Found by** an independent test of the fix of [bug 2260](bug-2260-a-stream-from-a-leaver-names-the-old-datum.md).

**How it shows.** A station has left and still runs, and the reach closes later. The leaver serves the last readings and the last page, but keeps the voucher from before the closing. For a Python client that has only this source, `latest` raises `nothing proves the datum`, and a stream never gives the last readings.
An export from that station, or from a witness that has left, lacks the witnesses' word. A member gives all of these.

**Cause.** `attend` in `crates/relay/src/leaver.rs` stops asking once it has the last page. The closing's voucher is signed at about the same time, and had come later in each run.

**Fix.** After the last page, a leaver asks up to 24 more times for a voucher that it lacks, and again after each restart.

**Test.** `test_a_leaver_proves_a_closed_reachs_last_reading`.
