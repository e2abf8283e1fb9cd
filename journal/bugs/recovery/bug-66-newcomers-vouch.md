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

**Tests.** The first six of `adversary/tests/forgetting/`. Five safeguards.

**Cost.** If two witnesses restart and fewer than 16 of an open epoch's stations ever answer, it ends undecided and not `missed`.
If three witnesses are emptied, two stations are silent and fewer than 16 of the rest have kept their disks, the open epochs wait until the silent are back or replaced. An emptied station saves `lost-disk`. No message changes.

## What a tester of the fix found

**A new hang, fixed.** The wait for an undecided epoch counted only while every witness was heard. So one witness that kept its position back stopped the pages for good, with no disk lost.
Now the wait also ends after 240 signed epochs, whoever is heard. If one witness is faulty, the other three had all that time to settle the epoch. And an undecided epoch denies nothing.
The cost: pages can be 20 minutes late, and a witness that is away for so long beside a liar can leave an epoch undecided, once one of its stations is removed.
The test is `k8_a_witness_that_gives_no_position_does_not_stop_the_pages`, with a safeguard.

**A false `missed` stuck, fixed.** A reading that came back was passed on once. A witness that was down for it never asked again, nor did a relay. Both then served a page that contradicted them.

- An archive holds no `missed` that its page calls signed. That becomes a gap, and is fetched. The scrub does the same for pages that it held already.
- The page is minutes away, and may never be signed. So a witness repeats such a reading to all, every fourth epoch, until a page calls it signed (`history/mending.rs`).
- It saves the newest 720 of those epochs, and names them in its status. A relay reads that every 10 s, and fetches those that it holds as missed.
  At first a relay asked only about unpaged misses before its own newest reading. A tester showed that this left it wrong under a false page, and in an outage.

The tests are `c5_a_reading_that_comes_back_reaches_a_witness_…`, `k7_a_page_ends_a_missed_…`, `k7_an_archive_holds_no_missed_…` and `c5_a_reading_that_comes_back_replaces_a_missed_…`.
The cost is that question of the relays, and the saved value `restored`. No message changes. A cache in front of a relay keeps what it was given.

## Old disks, and two leavers' shares (fixed, unless the marks are lost too)

**How it showed.** Witnesses on old disks still counted emptied stations. And if two leavers' shares were unerased and signed, 16 of the epoch's roster did not have to include a signer.

**Cause.** An old disk looked sound. Such a witness saw just what it would after a plain restart beside 14 dead stations and two emptied ones, and there it must vote.

**Fix** (C5, `history/lost_disk.rs`). The two cases differ outside the data directory, if the node leaves a trace there. So each save raises a **mark**, and the driver keeps a copy beside the pinned key.
A node whose directory is older than that copy counts as emptied, a station too. A witness's mark also says how far its locks had reached.
Up to there, one that has lost its disk needs every witness, and two that remember or 29 stations of the epoch's roster.
At first those were of the roster in force. A tester showed that one swap then made a newcomer the 29th (`c5_a_newcomer_does_not_make_up_…`). Now that wait ends with an undecided epoch (K8).
The mark counts on from the clock, or a copy from before a reinstall would look sound (`c5_a_copy_from_before_a_reinstall_…`).

To keep the locks themselves there would need no wait. But all that a node learns belongs in its data directory, and in an outage they would grow without bound.

**Tests.** `c5_emptied_stations_do_not_speak_for_an_epoch_to_witnesses_on_old_disks`, `c5_stations_on_old_disks_…` and `c5_witnesses_on_old_disks_deny_no_reading_that_two_leavers_…`.
`adversary/tests/lost_locks.rs` shows that the new wait ends. The driver's test covers the file. Three safeguards. The older tests of a false `missed` and of forks now take the marks away too.

**Cost.** One more saved value, and the file `identity.r01.mark`, which is written after each sync. A witness syncs it up to four times a second, and no message waits for that. No message changes, and an older directory needs no upgrade.
An old disk now brings the waits of an empty one. If three witnesses lose their disks and two stations are silent, epochs that nobody has an outcome of wait until those are back or replaced. [Bug 11](bug-11-liars-and-lost-disks.md) has one more wait.

**Left.** A snapshot of the whole machine puts the mark back too, and a reinstalled node has none. A power cut can take a witness's last quarter of a second from it.
Nothing on a machine that is put back whole differs from a plain restart at that time, and its peers are silent or say the same in both cases. So no rule can tell them apart.
`c5_witnesses_that_are_put_back_with_their_marks_deny_no_reading` is expected to fail. So are its twins for signers that have left (`…_of_two_leavers`), and for the page
(`k7_witnesses_that_are_put_back_with_their_marks_…`). Nothing tells that `missed` from a true one, so a page that waited for it would wait for all.
How it ends once the signers are back, and when it does not, is [bug 173](../agreement/bug-173-missed-outlasts-its-signers-return.md).
For a reinstalled witness a wait was tried, and undone ([bug 11](bug-11-liars-and-lost-disks.md#what-is-left)).
