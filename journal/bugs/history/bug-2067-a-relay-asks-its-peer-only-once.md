# Bug 2067: a relay does not get reports that its peer regains

**Found by** an independent test of the core, in [a record](../../testing/a-record-of-b1f71a11.md).

**How it shows.** One relay was emptied while its peer ran on an old disk, and the witnesses had lost the reports. The peer was then given a newer disk. After 45 s the first relay still lacked about 90 epochs of reports that the peer served. It had them after its next start. That breaks P110.

**Cause,** by reading. `fill` in `crates/relay/src/report_gaps.rs` asks each source once for each epoch, and does not begin again when the source has another edition of its reports.

**Fix.** `/v1/notices` has a number that changes with the edition of any reach's reports, so one question covers all reaches. `fill` begins again when that number or the source's start changes. It does so for a witness too, and the copying of old floods, which had the same mistake, does likewise.
A liar or a failing disk could have a relay look through its files without end, so the pause between two such rounds doubles from 5 s to ten minutes.

**Not chosen.** Asking `reports/held` for the edition would take a request and a listing of a directory for each reach and source, twice a minute.

**Tests.** `a_peer_is_asked_again_once_it_has_a_disk_with_more_reports`, and `a_source_that_keeps_changing_is_asked_again_seldom_and_its_last_edition_counts`.
