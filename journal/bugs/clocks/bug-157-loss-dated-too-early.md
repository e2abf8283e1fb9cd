# Bug 157: a slow clock dated a lost disk too early (fixed)

**Found by** a tester of the core, on real processes. Nobody lied, and every mark was kept.

**How it showed.** The witnesses and one signer started on empty disks, and the other signers were off. The witnesses' clocks were an hour behind for 8 s. Then a signed epoch was called `missed`.

**Cause.** A node tells those who greet it before which epoch it has forgotten, and went by its clock for that. It put the date right with the clock, but nobody asked again.
So each emptied witness took the other three to have kept their disks.

**Fix** (C5). A node dates its loss no earlier than its mark does, or than its start if the mark is ahead of a clock that outcomes bear out. And the one that asks notes the other's clock with the answer, and moves the date on by as much as that was behind its own.
It reckons that at each use, so it holds too if both were behind. Either rule can only make a witness wait for more answers.

**Tests.** `c5_witnesses_whose_clocks_were_behind_…`, `c5_stations_that_are_reinstalled_and_still_slow_…` and `c5_a_station_that_dated_its_loss_by_a_slow_clock_…`, with two safeguards. The tester's case passes.

**Broken, and mended.** A tester of the fix started a sound witness with a slow clock, and a loss that it had dated rightly long before was moved on too. Epochs stayed `unknown`.
To spare dates that were ahead of the other's own clock was not enough, as another tester showed with a clock that resumed from the power cut.
Now a witness greets that peer again once its clock is set (`c5_a_slow_clock_does_not_make_an_old_loss_new`, `c5_a_peer_is_asked_again_…`, with a safeguard). Both testers' cases pass.
A new test then showed that an answer which came before its sender's first position was not moved on at all. A peer that has lost a disk now vouches for nothing until it has shown its clock, as it does when it connects.

**Cost.** None while clocks are right. A node that has ever lost a disk vouches for fewer epochs while its clock is behind. No format changes.

## A lost mark, and a restart before the clock is set

**How it showed.** A node that had lost its mark too kept the early date, and passed for one that had kept its disk, if its clock was set while it was off.
A tester showed the same on real processes, with a node that restarted while it was still slow, and was set while it ran. Three signed epochs were called `missed`.

**Cause.** Only the run that found the loss could move its date. This entry said that no rule could help:
the files are those of a node that was reinstalled at that date and has been off since, and that one must be believed.
But it need not be. To doubt it costs only what it would cost to reinstall it now.

**Fix** (C5, `history/lost_disk.rs`, `View::is_borne_out_by`). A node that starts on an empty or old disk saves that its date is in doubt. While it is, each start dates the loss anew.
The doubt ends with a reading of the epoch that is open by its clock. That must come as news after a quorum of witnesses has answered, and the node must know of no outcome in the 72 epochs after it.
So a liar cannot end the doubt with an old reading. The rule only moves a date on, and so can only make a witness wait for more answers.

**Tests.** `c5_a_station_that_is_reinstalled_by_a_slow_clock_…` now passes. `c5_a_restart_before_the_clock_is_set_…`, `c5_each_start_dates_a_loss_anew_…` and `c5_only_a_reading_of_the_open_epoch_…` are new, with two safeguards.
The doubt would have hidden two older safeguards, so their tests now run with and without it. The tester's case passes.

**Cost.** One more saved value, `loss-in-doubt`, which is written twice after a loss. No format changes.
A node that restarts after a loss, and has seen no epoch signed in time since, counts as emptied at that restart too. So does one whose clock has been over Δ behind, or most of a period ahead, all the while.

That widens the second row of known issue 124 to a loss since the last reading, as a tester of the fix showed on real processes.

**Limits.** A date that an earlier release saved is not doubted. Nor is one that a whole reach with the same slow clock has borne out, by signing an epoch of the past.

**Checked by somebody else.** Both extended tests keep their old case and assertions, and each fails without its safeguard. The test that was expected to fail passes in its old form too.
