# Bug 138: `watch` froze, and `status` called a dead reach `signing`, with a clock that was behind

**Found by** the promise check, and by a tester of the operator's tools, on real processes.

**How it showed.** With its clock 60 s behind, `watch` left every server at the first missed epoch, and never showed the flood that followed. `status` gave an age of 0 ms for a reach that had been dead for 30 s.

**Cause.** Both went by the clock alone, though they held a signed reading from after its time.

**Fix.** For `watch`, an epoch has begun if the clock says so, or the last reading does, carried forward by the monotonic clock, or a server shows a later reading. `status` says `THIS CLOCK IS BEHIND`, and gives no age, of a reading from over a period ahead.

**Tests.** `test_watch_goes_past_a_missed_epoch_though_its_clock_is_behind` and `test_status_takes_no_reading_from_the_future_for_a_new_one` in `interop/test_clock_steps.py`.

**Cost.** `watch` asks for `latest` before it leaves a server that writes off the future. `status` has one more state.

**A tester of the fixes** found that `status` still said `signing` for the three periods in which a slow clock passed a dead reach's last reading. It now says `NOT SIGNING` if most witnesses
have written off the second epoch after that reading, which costs each one more question. Test: `test_status_says_not_signing_while_a_slow_clock_passes_the_last_reading`.

**A later tester** found the same with two witnesses dead: those epochs are `unknown`, and only `missed` was counted. `status` now counts both, from most of the witnesses that answer. It never takes
`unknown` from one alone, since a fast clock or a lie would then condemn a healthy reach. It asks no more questions than before. Tests: `test_status_on_a_slow_clock_says_not_signing_of_a_reach_without_its_witnesses`,
whose clock stands still, and `unknown_counts_only_from_most_servers_and_never_from_one`.
The next tester broke that: if only the relays answered, and both their clocks were fast, a healthy reach was `NOT SIGNING`. Now only a witness's `unknown` counts (`unknown_does_not_count_from_relays`).

**Still open.** With one witness left or none, `status` has too few whose word it takes, and still says `signing` in those periods: the same test, with three dead. It could ask the stations, which has not been tried.

A `watch` that is started among missed epochs has no reading to tell it the time, and shows none of them. Nothing has been tried yet: it could take the word of most servers, as `status` does.
Test: `test_a_watch_that_starts_among_missed_epochs_shows_them_though_its_clock_is_behind`.
