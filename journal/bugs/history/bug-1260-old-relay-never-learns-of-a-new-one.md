# Bug 1260: an old relay never learns of a new one, and old reports are lost

**Found by** an independent test of the operator's tools.

**How it showed.** `relay2` was replaced by `relay3`: `basin enrol --relays`, `basin join` at both relays, and the new address in each witness's `relays`. Later `relay1` lost its `data/`, and was started again, as keys.md says. It was healthy, but had none of the reports that the witnesses had deleted, though `relay3` had them. Then `relay3` lost its `data/` too, and no server had those reports. Both relays were never empty at once. That breaks P13, and "copies older reports, including those of floods, from its peers" in evidence.md.

**Cause.** `Options::provide` in `joining/configuration.rs` writes `peers` only into a new configuration. join-a-site.md and kept-reports.md name only the witnesses' `relays` as the line to edit. No command warns of a relay that lacks a peer. By the code, the same follows when a basin's second relay comes later, and a station's `relays` go stale in the same way.

**Fix.** `basin join` adds the enrolment's relays to a relay's `peers` and to a station's `relays`, and leaves the rest of the file as it was. A relay takes its peers again at a reload. replace-a-relay.md has the steps, and says when the copying is done.
A witness's `relays` are left alone: its keeper may have taken one out, and putting it back would stop the deleting of reports. `fleet` does not warn of a missing peer, since a relay would have to show the public its peers' own addresses. So an old relay at which nobody runs `join` still lacks the new one.

**Tests.** `test_reports_outlast_a_new_relay_and_a_lost_disk_at_each_in_turn`, which now also tells the witnesses the relays' keys, `test_a_running_relay_follows_the_peer_that_a_join_gives_it`, and `a_list_is_set_in_a_file_as_people_save_it_and_all_else_stays`.

**Cost.** A reload that changes `peers` opens the streams from all peers anew. A relay that was taken out of `peers` comes back at the next `join`, while the enrolment names it.
