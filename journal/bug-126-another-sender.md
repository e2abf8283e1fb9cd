# Bug 126: a warning stood for ever after the alerts' sender or status was changed in a flood

**Found by** a reader of the code, and then reproduced.

**How it showed.** CAP names a message by its sender, identifier and time. After a change of `sender`, the all clear referenced a message that nobody had, and the warning stood.
After a change of `status` from `Actual`, the all clear was only a test. After a change to `Actual`, the warning was dropped as a copy of the test, so nobody was warned.

**Cause.** Every message was written with the sender and status of the moment, and nothing recorded who had given a warning.

**Fix.** The alerts' file records them. After a change the relay gives the warning in force again, under the first name that is free, so relays choose the same one ([bug 77](bug-77-restaged-alerts.md)).
Until that flood is over, each warning that ends is also cancelled under the former sender and status (`residents/src/alerts/book.rs`).

**Tests.** `a_change_of_sender_or_status_in_a_flood_…` and `a_flood_that_ends_while_the_sender_is_changed_…` in `crates/residents/src/alerts/tests.rs`.

**Cost.** One more warning, and a few more `Cancel`s, in such a flood. The file has further fields. An older one is still read, and is taken to be of the present sender and status: so upgrade first, and change them afterwards.

**Left.** A relay that has lost `pin_dir` knows neither the former sender nor the new name ([bug 19](bug-19-lost-alerts.md)).

**Found later,** by a tester of the fixes: the river rose while the first relay was down for the change. The second gave the warning as a test, and the first gave the same identifier as `Actual`, which was dropped as a copy.
Under a new `sender`, the old one's warning was never ended. A handover began only if the saved alerts had a warning in force.

**Fix.** The file records the sender and status from the start. After a change, a warning from the relay's absence or the next 12 epochs is taken to be the former's: it is given again, and cancelled under the former.
Test: `a_warning_from_while_a_relay_was_away_for_a_change_…`. Cost: that warning and `Cancel` come though no other relay gave it.

**Found later,** by a tester of the fixes: that fix left a warning standing. If the river rose while the *second* relay was away for its turn, only that one gave the warning again, and the first one's all clear did not know the name.

**Fix.** The name is that of the next reading. A relay that has had a change references it in the all clear, for each warning of that flood. This changes no state, and ends only names from before a calm reading.
An update does not do so: on a relay with gaps it could end the true warning. So the other's warning stands until the all clear (`an_update_replaces_a_warning_that_only_…` is expected to fail).
Test: `an_all_clear_ends_a_warning_that_only_the_other_relay_gave_again`. Cost: from a change on, all clears reference messages that mostly do not exist.
The next tester showed that this fails after 15 more changes of stage, since the log keeps 16 alerts. To save the flood's epochs apart from the log should mend it, and has not been tried. `an_all_clear_ends_that_warning_however_long_the_flood` is expected to fail.

**Open.** The fault before that one happens if the changed relay is away again later, while the other is still unchanged, or if the other is within 12 epochs of an earlier change, since both then choose the same new name. And a stage's former words are not recorded, so a warning from that absence keeps them. Each has a test that is expected to fail.
