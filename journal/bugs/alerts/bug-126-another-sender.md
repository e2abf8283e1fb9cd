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
Test: `an_all_clear_ends_a_warning_that_only_the_other_relay_gave_again`. Cost: from a change on, all clears reference messages that mostly do not exist.

**Found later,** by a tester of the fixes: that warning stood beside those of later stages, and for good after 15 more changes of stage, since the log keeps 16 alerts. And after a change of a stage's words, a warning from the relay's absence kept the old ones.

**Cause.** The second name was ended at another time than the first, so it had to be remembered. The former words were not recorded.

**Fix.** The message that ends a warning ends its second name too, and so do the next 15 of that flood. So the flood's epochs need not be saved. The file records the words, and a change of those begins an absence like any other.

A message ends only names from before its own reading, so it can do harm only if its relay later takes one of them for the true warning. There are two ways to that, and each is closed.

- The log had gaps. So an update ends a name only if the true log is past it, or if no past could make that reading raise a warning which outlasts the next alert's.
- The levels are changed. The relay then takes those names to be spent, and keeps a warning of its own ([bug 155](bug-155-spent-names.md)). Earlier all clears had this fault too.

**Tests.** `an_update_replaces_a_warning_that_only_…` (two), `an_all_clear_ends_that_warning_however_long_the_flood` and `a_warning_from_while_a_relay_was_away_for_new_words_…`.
For the two ways: `an_update_on_a_relay_with_gaps_…` and `a_name_that_was_ended_unseen_…` (`alerts/tests/changes.rs`).

**Cost.** From a change on, updates too reference messages that mostly do not exist. New words cost one more warning and `Cancel` if their stage is reached in the absence, and that name has the open faults below, and those of bug 19.
The file has two more fields. An older one is taken to have the present words: so upgrade first, and change them afterwards.

Two relays were changed in turn under 4,000 random rivers, half of them with late readings, before and after this fix and bug 155's. A warning outlasted its flood in 335 runs before and in 271 after; without late readings, in 53 and 39.
Ten of the 271 were new, all with late readings. Four runs had no warning in a flood, the same before and after.

**Found later,** by a tester of the clients and connectors: `sender` and a stage's level were changed in one edit, and the former sender's warning stood for ever.
The newly reckoned warning was taken for one from the absence, and took the old one's place in the handover.

**Fix.** The handover keeps the earlier warnings until it has cancelled them. Test: `a_change_of_sender_and_stages_at_once_…`. Cost: one more field in the file.

## Open

Relays that are set differently give different messages, and neither knows how the other is set.

- The cache asks the unchanged relay when the river rises, after the other's absence is over, or within 12 epochs of an earlier change of its own, when both choose the same second name. Or their levels differ.
- The changed relay alone gives a second name, and the other has had no change by the flood's end. Or it alone gives a third.

**Tried, and undone.** Each of these passed `a_real_warning_is_given_though_…`.

- The absence never ended. A changed relay then gave every warning twice for ever, and a new relay with the very same settings did not end the second: `a_new_relay_ends_the_warning_of_one_…` failed. That trades a fault of one change for a lasting one.
- The identifier had the status in it, so that no test could pass for a copy of a real warning. After a change to `Actual`, past floods then reached every consumer as new, real warnings: `a_change_of_status_gives_no_past_flood_again` failed.
  A relay that starts without `pin_dir` cannot tell which those are. The addresses would have to change too, since a cache keeps a message for ever, and an upgrade would rename the warnings in force.

**Why no choice of names mends it all.** A relay sees the same whatever the other is set to. The other's levels may raise a warning at any epoch, under any sender, so to end it a relay would have to name every epoch, as in [bug 19](bug-19-lost-alerts.md).
Nor can it cancel for ever what its former settings would give: one that went from `Actual` to `Test` would cancel the real warnings of one that has gone back.
Relays would have to read each other. If they wait for that, one that is cut off gives no warning, which is worse. If they do not, the fault stays for one that is cut off or lost.
