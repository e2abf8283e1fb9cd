# Bug 1260: an old relay never learns of a new one, and old reports are lost

**Found by** an independent test of the operator's tools.

**How it showed.** `relay2` was replaced by `relay3`: `basin enrol --relays`, `basin join` at both relays, and the new address in each witness's `relays`. Later `relay1` lost its `data/`, and was started again, as keys.md says. It was healthy, but had none of the reports that the witnesses had deleted, though `relay3` had them. Then `relay3` lost its `data/` too, and no server had those reports. Both relays were never empty at once. That breaks P13, and "copies older reports, including those of floods, from its peers" in evidence.md.

**Cause.** `Options::provide` in `joining/configuration.rs` writes `peers` only into a new configuration. join-a-site.md and kept-reports.md name only the witnesses' `relays` as the line to edit. No command warns of a relay that lacks a peer. By the code, the same follows when a basin's second relay comes later, and a station's `relays` go stale in the same way.

**Fix.** Open. Have `basin join` add the enrolment's relays to `peers`, and a relay read them again at a reload. Have `fleet` warn of a relay whose peers lack one of the desk's. A runbook for replacing a relay should also say when the copying of reports is done.

**Test.** `test_known_issue_reports_outlast_a_new_relay_and_a_lost_disk_at_each_in_turn`. It passes if `peers` is edited at `relay1`.
