# Bug 11: liars beside a witness that has lost its disk (partly fixed)

**Found by** the reviews of the last release.

**How it showed.** A lying witness hides a signature, and says that it knows nothing. One honest holder of the lock is cut off, and the other has lost its disk.
With the fourth they settle `missed`. Fourteen lying stations and two that were away do the same for two emptied witnesses. A record forks likewise. All three are reproduced.

**Cause.** Two quorums of four share two witnesses. If one lies and the other has forgotten, they share no knowledge.

**What is fixed.**

- *Empty disks beside lying stations, for epochs.* A witness that finds no data beside its pinned key saves that fact (`history/lost_disk.rs`), and says so when it is greeted. It votes on earlier epochs only once
  two witnesses that have kept their disks have answered, or every witness, or 29 stations, among which is an honest signer of any reading.
- *Any disk, while the signers are in touch.* Stations save the precommits that they sign by, and their decides (S4). So those outlast a blackout.
  For two periods a restarted witness waits for every station, and on epochs for every witness too.

Tests, in `adversary/tests/lost_disks/`: `c5_liars_and_two_stations_that_were_away_…`, 
`c5_a_lying_witness_and_a_lost_disk_deny_no_reading` and `c5_s4_decides_and_precommits_outlast_a_blackout`.

**Cost.** One more sync an epoch at each station, and for the 16 signers it comes before their share. Three new saved values: `lost-disk`, `decides` and `precommits-N`.
A `Welcome` has one more field.
Beside a dead or silent witness and two such stations, two emptied witnesses leave the epochs around their loss `unknown`, and pages wait, until either are replaced.
Readings go on (`c5_r4_emptied_witnesses_beside_the_dead_…`).

**What was tried and undone.** An emptied witness waited for every other witness, or 29 stations. That did close case 1 below for an empty disk. But then one silent witness and two silent stations
kept an epoch `unknown`, and pages stopped, after any one disk was emptied. The contract forbids that, and `catching_up_does_not_stall_on_peers_that_say_nothing` failed.
The witness sees the same messages in that test as in case 1.

**What was left then.** Each takes more than one faulty witness. [The mark](#the-mark) has since closed both.

1. *A lying witness and an old or empty disk, or lying stations and two old disks, while all honest holders are cut off for two periods:* a false `missed`.
   The witness sees just what it would after a plain restart beside a dead witness and 14 dead stations, and there it must vote. So no rule can tell the two apart.
   To wait for every witness after every restart would let one silent witness stop the pages. The reading replaces the `missed` when its holders come back before a page is settled.
   Tests: `c5_liars_and_two_old_disks_deny_no_reading`, `c5_a_lying_witness_and_an_old_disk_deny_no_reading_whose_signers_are_cut_off` and its twin with an empty disk.
2. *A record that only the lying witness knows to be settled,* with one holder of the lock cut off and the other on an empty or old disk: the log forks.
   No station knows of that record, so only every witness's answer would do. But it takes a record to replace a witness, so one dead witness and one emptied disk would stop the log for good, with no liar.
   Test: `c5_a_lying_witness_and_an_empty_disk_do_not_fork_the_log`.

By reading, two more of the first kind. If three witnesses are emptied, every witness's answer proves nothing, and 16 stations decide.
And 29 stations prove nothing of a `missed` that only the liar holds, so a level could be signed after it.
Five witnesses bear a liar and a lost disk together, since two quorums then share three.

## The hang that this fix brought in (fixed)

**How it showed.** The fix's author found it. Every lock on a level is lost before it is signed. A station has saved the precommits, but fewer than 16 willing stations still have their decides.
It may have been signed, so it is not `missed`, and it cannot be signed now. Pages stopped for good. On 6cf2866 it became `missed`, rightly or not.

**Fix.** Its page lists it as undecided (K8), once each witness that prevotes the page has held the precommits, and asked for shares, through 24 signed epochs.
Liars cannot bring that about. Two honest witnesses have precommitted the level, and any quorum has one of them. Unless it has lost its disk, that one completes the permit (S4) and refuses the page.
A station now lets a page leave undecided what it has itself seen open for long, though no witness was removed. And a coordinator, which works on four such epochs at once, takes them in turns.
Otherwise four that cannot be signed would leave older ones undecided that can.

To let any station sign by precommits alone would give the epoch a reading. But then three lying witnesses could have any level signed.

**Tests.** The two `c5_k8_` tests in `lost_disks/`, `k8_a_witness_gives_up_on_precommits_…` and `k8_a_reading_that_turns_up_after_its_page_…`. Three safeguards.

**Cost.** That epoch stays `unknown` for good, and its page can be 24 signed epochs late. No message or file changes.

## The mark

Both arguments above took it that a witness has only its data directory to go by. Now it keeps a mark beside its pinned key ([bug 66](bug-66-newcomers-vouch.md)), which says how far its locks had reached.
So it can wait for every witness on just the epochs and the slot where it may have lost a lock. The honest holder of that lock is then heard. On all later epochs it votes as before, which is why the wait that was undone now does no harm.

**Tests.** The four that are named above now pass. `c5_liars_and_three_lost_disks_deny_no_reading` is new.

**Cost.** A witness may lose its disk while it is locked on something that the others have not settled. If another is then dead or silent, that epoch or slot waits until it is back or replaced, and so do the pages and all earlier open epochs.
A replacement leaves those epochs undecided. That breaks a promise, and is [bug 124](bug-124-lost-lock-beside-the-dead.md), whose fix leaves only a lock that no other witness has.
`status` names it. Readings go on (`adversary/tests/lost_locks.rs`).

## Two lost disks beside a liar

**How it showed.** The quorum was the liar and two witnesses that were then emptied, and the honest signers were cut off. Every witness answered, and two had kept their disks. But one of those was the liar, and the other had been away.
A signed epoch was called `missed`, with every mark kept.

**Fix** (C5, `witness/recall.rs`). For a lost lock that nobody makes up for, three witnesses must have kept their disks, and not two. Otherwise it takes 29 stations, which include an honest signer.

**Test.** `c5_a_lying_witness_and_two_empty_disks_deny_no_reading_whose_signers_are_cut_off`, with a safeguard.

**Cost.** Two emptied witnesses that alone had a lock leave that epoch `unknown` while two stations are silent (bug 124).

## What is left

Each case has a test in `adversary/tests/lost_disks/hidden.rs` that is expected to fail.

1. *A witness has lost its mark too, beside a liar* (`c5_a_lying_witness_and_one_that_has_lost_its_mark_…`). *Or two have, with no liar,* while the only holder of a permit is cut off (`c5_witnesses_that_have_lost_their_marks_…`).
   They see just what they would beside a dead witness, on an epoch that nobody has voted on. There they must vote.
   One that is reinstalled does know that it has no mark, so it was tried to have it count as locked on every earlier epoch. Both tests then pass.
   But after any reinstall one dead or silent witness then stops the pages, and leaves epochs `unknown` for good: `c5_a_reinstalled_witness_beside_a_dead_one_…` fails. That was undone. It does nothing for a snapshot either.
2. *A liar alone learns that a slot is settled, and both others that were locked on it lose their disks.* It has the permit signed later, by stations that have not heard of the `missed`
   (`c5_two_emptied_witnesses_call_no_epoch_missed_whose_permit_a_liar_keeps_back`). Or it shows the record later (`c5_a_lying_witness_and_two_empty_disks_do_not_fork_the_log`).
   Every witness and station answers, and no honest one holds anything of it. With no liar, and a lock that settled nothing, they would answer the same. So there is nobody left to wait for, and to refuse would stop the pages for good.

A new roster also ends the wait on the log ([bug 65](bug-65-forked-log.md)).
