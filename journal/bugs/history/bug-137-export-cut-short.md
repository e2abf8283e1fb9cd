# Bug 137: `export` returned 0 without most of the history

**Found by** a tester of the operator's tools, and by the promise check, on real processes.

**How it showed.** On a host that had been cut off for 100 epochs, `export` wrote `unknown` for 103 saved readings. With its clock 75 s behind it left out 75 epochs and a page, and 600 s behind it wrote an empty file. Each time it returned 0.

**Cause.** Bug 82's fix took `unknown` from any healthy server, but a station or witness that is cut off stays healthy. And the export ended at its own clock's epoch, though it had just verified a later reading.

**Fix.** Health is no longer asked for: an epoch that ended over 30 s ago, and that is `unknown` and under no page, fails the export. If the newest reading is from after the clock's time, the export ends with that reading.

**Tests.** `and_so_does_one_from_a_healthy_server_that_has_been_cut_off_since` and `an_export_goes_on_to_the_newest_reading_though_its_clock_is_behind` in `crates/relay/tests/relay/history.rs`.

**A tester of the fixes** found two faults.

- It failed during and just after an outage of two witnesses, where the reach itself had no outcome. That can be told from being cut off: if the members that are silent or have not caught up
  are too few to sign (under 3 of 4 witnesses, or under 16 of 30 stations), the reach cannot have gone on without those that answer. Then `unknown` is written, and the export succeeds.
  Test: `an_export_in_an_outage_says_unknown_and_succeeds_if_the_silent_could_not_have_signed`.
- With a slow clock and dead gauges it left out missed epochs and a page. The newest page, and the misses that most servers give, now show the time too.
  Test: `an_export_goes_on_through_missed_epochs_though_its_clock_is_behind`.

**A tester of the operator's tools** had it return 0 with 315 signed readings as `unknown`. The members had said at the start that they were healthy, and then the way to them was lost, or was so slow that
only a relay that was behind answered. Now a member counts only for a stretch that it has answered for. Test: `a_healthy_member_excuses_no_unknown_in_a_stretch_that_it_has_not_answered_for`.
On a link that slow the export now fails, and says so. It also fails, whatever the members say, if it lacks a page that is due by the newest reading or page that it verified at the start.
Test: `no_members_word_excuses_the_lack_of_a_page_that_the_export_has_seen_to_be_due`.

**Cost.** The export still fails, after writing all that it has, in an outage of over 30 s in which it hears neither 2 witnesses nor 15 stations, or knows no roster. That looks just like a host that is cut off.
Health is a member's own word, so liars among those that a cut-off host hears can make it succeed, with `unknown` lines. Each server gets three more questions, and ten if the clock is behind missed epochs.
