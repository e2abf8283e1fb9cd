# Bug 183: an open epoch stays `unknown` for good once its stations are swapped and witnesses restart (open)

**Found by** the simulator, at seed 45000903 on cae046e.

**How it showed.** "Recovery broken: node 25 still does not know epoch 360006941", 30 s after a storm had ended.
The lying witness alone got a quorum of precommits for `missed`, and hoarded the proof. One honest witness was down, so the other two could not settle the epoch again.
Meanwhile the authority swapped eight of its nine stations, and the storm restarted every honest witness. By the end all three were up, and none voted.
Run on, the first page came 16 epochs after the storm, and listed the epoch as undecided. The judge then had no other finding.

It takes no liar and no lost disk. Any fault that keeps an epoch open across the swaps will do, if two witnesses restart before it ends.

**Cause.** A witness that has restarted votes on an earlier epoch only once a quorum of that epoch's stations has answered it (C5). Stations that have left never answer.
[Bug 66](../recovery/bug-66-newcomers-vouch.md) chose that, and gave it as a cost, and the guarantees name the exception. But the contract says that nothing is `unknown` 30 s after the last fault, and the known issues had no row for it.

**Tried.** A witness did without the stations if every witness had answered and none had lost its disk. The test below then passed.
But `c5_stations_that_have_joined_since_do_not_speak_for_an_epoch` failed: ten nodes called a signed epoch `missed`.
Witnesses that are put back from snapshots, marks included, see just what they see after a plain restart. A wrong answer is worse than none, so it was undone.

Not tried: to hold a station's swap until every earlier epoch is settled. One dead witness and one liar could then stop all swaps, and the contract gives a swap 60 s.

**Test.** `c5_an_open_epoch_outlives_its_stations_though_two_witnesses_restart` is expected to fail. The same scene without the restart passes.
`k8_pages_go_on_though_too_few_of_an_epochs_stations_are_left_to_answer` shows that pages go on. The judge is unchanged, so it still reports such a seed.

**Cost.** None, for nothing has changed.
