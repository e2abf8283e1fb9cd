# Bug 65: lost disks forked the log, and stations kept a useless share (partly fixed)

**How it showed.** A tester of the core found it on real processes. Nobody lied. A sharing's result reached only four stations of ten. Those went down, and two witnesses were emptied.
With one that had been away, they settled another result in that slot. The four then held a share of the dead branch for good, and said that they held a share.
They never confirmed, so nothing was erased. After `retire`, one dead station stopped the reach.

**Cause.** A reading has 16 signers, but a record may be known to few stations. So 16 answers prove nothing of it, and two emptied witnesses vouched for each other.
And a station knew a share by its slot alone.

**Fix.**

- An emptied witness waits on the log as it does on epochs, for somebody who remembers (C5, `witness/recall.rs`). A new roster ends that wait, since it takes a record to replace the dead.
- A fork now heals as soon as the live branch is the longer, or has an erasure ([bug 84](../keys/bug-84-dead-branch.md)). A station knows a share by its whole name, so it opens the live sharing or pleads, and says so meanwhile. It keeps the other share until an erasure,
  or lying witnesses could have it overwrite a good one. Every node drops the parts and confirmations of a sharing that has lost its slot.

**Tests.** In `adversary/tests/forgetting/`: `c5_two_emptied_witnesses_settle_no_record_…` and `k5_stations_on_the_dead_branch_…`. Three safeguards.

**Cost.** Beside a dead witness and two dead or silent stations, two emptied witnesses make no new sharing until those are back or a roster is signed. Pages waited there already.
A second share in one slot has a longer file name. No message changes.

**Old disks, fixed later.** An old disk looked sound, so two of them still forked the log. Now a node knows one by its mark ([bug 66](bug-66-newcomers-vouch.md)).
And on a slot that it may have been locked on, it waits for every witness, however many stations answer. The test is `c5_two_old_disks_settle_no_record_in_a_slot_that_few_stations_know`.

**Three lost disks, fixed later.** With three emptied, every witness answered and none knew the record, so 16 stations were enough and the log forked. Now, on a slot where a lock is lost and fewer than three witnesses
have kept their disks, it takes every station, since any one may hold the record. The test is `c5_three_emptied_witnesses_settle_no_record_…`, with a safeguard.
The cost: if no node that is up has that lock or its record, one silent station holds up pages and new sharings until it is back or a roster is signed. `status` names it (`c5_r4_three_emptied_witnesses_wait_…`).

**Left.** Two witnesses that are put back with their marks still fork it. That cannot be told from a restart beside a dead witness, where the log must go on.
So do three that are reinstalled. Without their marks they cannot tell the slot from one that was never voted on, beside four dead stations. To wait there would let one silent station stop the log whenever three are reinstalled.
`c5_two_witnesses_that_are_put_back_with_their_marks_…` and `c5_three_witnesses_that_are_reinstalled_…` are expected to fail.
Until a fork heals, the stations on the dead branch get no new share. The older sharing signs.

**Later.** A tester of the fix showed that two emptied witnesses are enough after a new roster, where the README said three. The row now says so, and
`c5_two_emptied_witnesses_do_not_fork_the_log_after_a_new_roster` is expected to fail. To wait there too would leave a dead witness irreplaceable.

The mark does not help there. It can show that the slot is settled, but not whether the one witness that holds the record will ever be back. If it will not, the others must settle that slot again,
or no roster follows: the authority signs none until something is settled under the last (R2). If it will, that is a fork. Until it is back, the two cases bring the same messages.
