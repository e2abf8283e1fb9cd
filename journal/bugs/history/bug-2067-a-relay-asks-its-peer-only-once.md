# Bug 2067: a relay does not get reports that its peer regains

**Found by** an independent test of the core, in [a record](../../testing/a-record-of-b1f71a11.md). It was seen once, and has no script of its own.

**How it shows.** One relay was emptied while its peer ran on an old disk, and the witnesses had lost the reports. The peer was then given a newer disk. After 45 s the first relay still lacked about 90 epochs of reports that the peer served. It had them after its next start. That breaks P110.

**Cause,** by reading. `fill` in `crates/relay/src/report_gaps.rs` asks each source once for each epoch, and does not begin again when the source has another edition of its reports.

**Fix to try.** Begin again when a peer's edition changes, as the copying for receipts does.
