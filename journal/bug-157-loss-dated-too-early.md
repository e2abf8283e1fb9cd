# Bug 157: a slow clock dated a lost disk too early (partly fixed)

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

**Left,** as a part of [bug 66](bug-66-newcomers-vouch.md). A node that has lost its mark too, and whose clock is set right while it is off, keeps the early date.
Its files and its clock are then just those of a node that was reinstalled at that date and has been off since. That one has signed nothing, and must be believed, or no `missed` could be settled with it.
`c5_a_station_that_is_reinstalled_by_a_slow_clock_does_not_speak_for_an_epoch` is expected to fail.
