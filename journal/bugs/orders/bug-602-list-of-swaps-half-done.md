# Bug 602: a list of swaps can be refused half-way (open)

**Found by** a check of the promises.

**How it showed.** A station died after the first swap of a `swap --list`. That swap stood, and the command failed.

**Cause.** A second leaver must wait until the first one's sharing is erased. That takes every station's confirmation of a sharing which exists only after the first swap.

**Why there is no fix.** Three ways were considered.

- Foresee it. The command already refuses if a station is silent beforehand. A liar behaves until the first swap is in force.
- Undo the first swap. Its leaver may have destroyed its identity, and the undoing is another change of the roster.
- Enact both swaps as one roster. Two leavers then hold shares of one sharing, which with 14 liars make the key.

No other way can work. Take two runs that are the same until the first swap is in force. In one, every station then confirms the new sharing. In the other, one station dies. The list must be carried out in the first run, so the first swap must be enacted in both. In the second, the next swap would then risk the key.

The command fails within a minute, names `retire`, and cancels the rest. The swap that it refuses changes no roster.

**Tests.** `known_issue_a_list_of_swaps_that_is_refused_half_way_changes_no_roster`.
