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

## `status` with three or four witnesses dead

Too few were left whose word it takes, and no count of the others is safe: they may lie, or share a fast clock. So their word now only makes it wait.
If no quorum of witnesses answers, it asks every server about the second epoch after the reading. If any has written that off, it looks for a newer reading for two periods, by the monotonic clock.
The reading's tick is past, so by then the next one's deadline is too, whatever any wall clock says. A new reading means `signing`, and none `NOT SIGNING`.

**Tests.** `test_status_on_a_slow_clock_says_not_signing_of_a_reach_without_its_witnesses` with three and four dead, and `test_status_waits_for_a_reading_and_does_not_believe_a_server_whose_clock_is_ahead`.
The cases of both testers were run again. With two fast relays and no way to the witnesses, it said `signing` ten times of ten.

**Cost.** Without a quorum of witnesses, as with a URL, it asks each server once more. A wrong clock or a liar can then make it take two periods longer.
Where those are over 30 s it does not wait, and says `CANNOT TELL`. It and `export` wait 2 s for a verdict, and not 1.5 s, which is just what a metered station takes to say `unknown`.

## `watch` started among missed epochs

It had no reading to tell it the time, so it showed none of them. An epoch has now also begun if most of a quorum of the witnesses have written it off, by the count that `status` and `export` use.
Their word holds for that epoch alone and is never carried forward, so a clock of theirs that was fast leaves nothing behind.

Given a URL, it takes that server's `missed` until a reading has told it the time. Nothing can tell a slow clock and an honest server from a right clock and a liar, and there is no other server to go to.
The line says whose word it is, and a liar could always say the same of the present epoch.

An `unknown` from one witness, or from a URL, is still not shown before its time by the clock, since a fast clock alone makes a server say that. The warning now names the clock.

**Tests.** `test_a_watch_that_starts_among_missed_epochs_shows_them_though_its_clock_is_behind`, `test_a_watch_that_starts_in_an_outage_on_a_slow_clock_skips_no_epoch`,
and `and_one_that_writes_off_the_future` for a lying relay.

**Cost.** On a slow clock, one more question to each witness for each epoch without a reading, until one is signed.
