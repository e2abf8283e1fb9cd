# Bug 66: stations that knew nothing of an epoch vouched for it (partly fixed)

**How it showed.** A tester of the fixes found it on real processes. Nobody lied. The 16 signers of a reading went down, the witnesses lost their disks, and the other 14 stations came back.
The operator swapped two of the dead, and the reading became `missed`. Two signers that came back emptied did the same. When the signers were back, the stations that had been told `missed` still said so.

**Cause.** The fix of [bug 4](bug-04-forgetful-witnesses.md) counted any 16 stations of the roster in force. But only 16 that were there, and have kept their disks, include a signer.
And a node that has an outcome never asks for it again.

**Fix** (C5, `witness/recall.rs`).

- For an epoch, a witness counts no station that has joined since.
- A station too saves and says that it was emptied. To an emptied witness, every witness's answer is enough only with 16 stations that were not.
- A witness passes on to all a reading that replaces its `missed`.
- The stations that it waits for may be gone for good. So once one of them is removed, a page may list the epoch as undecided (K8), after 24 signed epochs in which every witness was heard.
  Three of those are honest, and would have settled it if they could. So a lying witness gains nothing by a swap.

**Tests.** The first six of `adversary/tests/forgetting.rs`. Five safeguards.

**Cost.** If two witnesses restart and fewer than 16 of an open epoch's stations ever answer, it ends undecided and not `missed`.
If three witnesses are emptied, two stations are silent and fewer than 16 of the rest have kept their disks, the open epochs wait until the silent are back or replaced. An emptied station saves `lost-disk`. No message changes.

**Left.** Witnesses on old disks still count emptied stations. They see just what they would after a plain restart beside 14 dead stations and two emptied ones, and there they must vote.
`c5_emptied_stations_do_not_speak_for_an_epoch_to_witnesses_on_old_disks` is expected to fail.
By reading: if two leavers' shares are unerased and sign, 16 of the epoch's roster need not include a signer. To wait for every unerased sharing's holders would let 14 silent liars stop the pages.
