# Bug 164: `move` and `swap` counted a witness that no peer could reach, and the next change stopped the reach

**Found by** a tester of the operator's tools. It is the rest of bugs [70](bug-70-a-witness-that-never-answers.md) and [143](bug-143-move-without-a-look.md).

**How it showed.** A witness was moved to an IPv6 address, or from loopback to another machine. Or a newcomer was started on the operator's own host, on a port that its firewall kept closed.
The command returned 0, and `swap` removed a good witness. After a second such change every epoch was `unknown`, and no roster could undo it.

**Cause.** Both asked only whether the witness answers the operator.

**Fix** (`basin/src/authority/courier/presence.rs`). A witness lists the peers that it is connected to, as `documents.peers` in its status. It is **at work** if those make a quorum of witnesses with it,
and include all but 14 of as many stations as an honest witness has.

- `swap` removes the leaver only once the newcomer is at work.
- `move` needs three others at work before it signs, and the moved one before it returns 0.
- In a basin with hosts, a witness is not added unless those at work would be a quorum without it, or it has itself reached enough of them. Beside a dead witness, the addition alone would stop the reach. That is only partly prevented: see the end.

**Why liars cannot hold it up.** A witness is judged by its own list. One faulty witness and 14 stations may be missing from that. The number of stations is the second highest that the witnesses give,
so one cannot raise it, and it falls when stations are out. A lying witness can claim to be at work, but it is the one fault anyway. `caught_up` would not do, since it waits for the whole history. Nor would the reports that it has heard, which take a period more.

**Tests.** The three in `basin/tests/cli/unreachable.rs`, and two in `presence.rs`. The tester's cases were run again: each command stops with the reason, the reach goes on signing, and a move can be undone.

**Cost.** One more question in a healthy swap, and 35 keys more in a witness's status. A newcomer that dies between the two rosters now holds up its swap, until it is back or is swapped itself.
With hosts and a dead witness, strangers who keep the newcomer's call out, or a pack that is older than the witnesses, make the operator give `--without NEWCOMER`.

**Limits.** The list is not signed, and a witness of an earlier release, which has none, counts as at work. Either can only bring back what the commands did before. Up to 14 stations that cannot reach a witness look like liars.
`order` signs offline, and checks only who answered for its receipt ([bug 177](bug-177-an-order-that-leaves-no-quorum.md)).

## What a tester of the fix found

**One dead gauge or station let a closed port through.** The 14 were allowed on top of those that are out. With 30 stations on two hosts, a newcomer that 15 reached was at work, and two such swaps stopped the reach.
Now, while a quorum of witnesses each hears 16 stations, a witness needs links to 16. So many honest stations are up within the bounds, so liars cannot hold that up, and the reach does not need the newcomer meanwhile.
Otherwise the first rule stands, so that a dead leaver is still removed where it was before. The cost: if liars and stations that are out are over 14 together, and the liars shun the newcomer alone, its swap waits until one is back.
That looks just like a closed port. Test: `r1_a_station_that_is_out_does_not_excuse_a_witness_that_too_few_reach`.

**The fix refused the move that mends a reach.** If the stations had lost their way to two witnesses, each one's move waited for the other.
Now a witness that answers and is not at work may move if three others are connected to a quorum of witnesses. They can then take a roster that undoes it. Test: `r1_of_two_witnesses_that_no_station_reaches_one_may_move_and_no_other`.

**One restart of another witness let that port through again.** One look that lacked one answer fell back to the first rule, and the good leaver was removed. The next swap stopped the reach, and returned 0.
Now the witness that a command waits for needs links to 16 stations whoever is silent, unless a quorum of witnesses say that fewer are up. In the tester's cases `swap` now gives up, and the reach goes on signing.
The cost is the one above, now also beside a dead witness. Test: `r1_a_silent_witness_does_not_excuse_a_newcomer_that_too_few_reach`.

## A dead witness, and a firewall that lets calls out

Before its roster, a newcomer's links are all its own calls, and on its own host the operator's call passes no firewall.
So it was added, four of five were needed, and the stations reached three. Every epoch was `missed` until the port was opened. `swap` did not say so, and `move` was refused.

**Fix.** Two rules, and no new message.

- If the reach stops, and the leaver is not at work, and those that are would be a quorum without it, `swap` removes it. The newcomer's calls out still let the five settle, so that roster can be signed.
  It takes a settled `missed` to show the stop. The reach is then as it was, with three witnesses of four, and the newcomer may move. `swap` returns 0 only once that is connected.
- Whenever it waits for a witness while the reach has stopped, the command says so, and what to open.

**Run again** with 30 stations in two network namespaces, and a stateful firewall before the newcomer. Before, all 29 epochs from the addition on were `missed`, and `move` was refused.
Now two were `missed`, the dead witness was removed, and `move` and the same `swap` then returned 0.

**Tests.** `r1_a_dead_leaver_is_removed_when_that_lets_a_stopped_reach_sign_again`,
`r1_a_swap_that_has_stopped_the_reach_says_so_and_keeps_a_leaver_that_works`, and `r1_a_leaver_goes_early_only_if_it_does_no_work_and_that_makes_a_quorum`.

**Cost.** A leaver that was only out for a while may be removed for a newcomer that is shut out, which leaves no witness to spare until the port is opened.
Without `--hosts`, a second run after such a removal returns 0 without another look at the newcomer.

**A third rule was undone.** It refused a newcomer on the operator's own machine unless the others were a quorum without it. That spared those epochs, but a tester of the fix showed that sound swaps beside any dead witness then failed, though `swap` must return 0.
Its test now demands that such a swap succeeds (`r1_a_dead_witness_is_swapped_from_the_newcomers_own_machine`).
The same tester found that the last look at the newcomer waited 2 s for a paused witness, which made a swap take 61 s. It now asks the newcomer first, and such swaps took 57 to 59 s. That has no test of its own.

**Still open.** A firewall may let in the operator's call, and not the stations'. Then the newcomer is added and epochs are `missed`: two to five if the dead witness is the leaver.
If it is another, they are missed until the port is opened, or `order remove-witness` takes out the dead one or the newcomer. `swap` signs no removal that it was not asked for. Nothing is lost.
To remove the dead one first was rejected: three witnesses have a quorum of two, so one liar could then have two readings signed.
A whole fix has a station call the newcomer before it is seated, which takes a new message. Test, expected to fail: `r1_a_dead_witness_is_not_joined_by_a_newcomer_that_can_only_call_out`.
It used to accept two rosters as well as none. Two are now signed, with epochs missed between them, so it accepts only none.

**Checked by somebody else.** By reading only: that test has the same scene, and demands more than it did.
