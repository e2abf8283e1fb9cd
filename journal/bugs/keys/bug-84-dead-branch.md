# Bug 84: the longer branch of a forked log lost the key

**How it showed.** A tester of the fixes found it on real processes. Nobody lied, and every station kept its disk. While 16 stations were down, the witnesses settled records that only the other 14 heard of.
Those went down, the witnesses lost their disks, and the 16 came back. The log forked ([bug 65](../recovery/bug-65-forked-log.md)). The new branch made a sharing, and the operator retired the old one.
When the 14 were back, everybody took their longer branch, which named only the erased sharing. The reach never signed again.
A tester of the core did the same with two emptied witnesses and no `retire`: every station was cut off at first, and one witness brought the longer branch back.

**Cause.** A node took any settled record with a higher slot, and never left one for a lower.

**Fix** (K6, `log/fork.rs`). An erasure decides between branches. A record that ought to name the kept sharing, and names an older one in its place, is of a dead branch.
A node takes no such record, and a witness neither locks on one nor prevotes it. A node that holds one forgets its records, raises the alarm, and greets its peers again.
Before any erasure the longer branch still wins. That is harmless, since it names a sharing that still signs.

To prevent the fork, each record could wait until 16 stations hold the one before. But then a roster with 15 dead seats could not be mended, and one record could still be lost.

**Test.** `k6_a_longer_branch_that_names_only_erased_shares_does_not_cost_the_key` in `adversary/tests/forgetting/`, with old disks and with empty ones. Two safeguards.

**Cost.** None without a fork. A station that leaves a branch can be out for two epochs. No message or file changes.

By reading, one instant is not covered: the longer branch comes back when just one witness has learned that an ordered erasure is settled. The others take an erasure that ends their branch only from two, or from 15 stations (K6).

## What a tester of the fix found

**Witnesses ignored the stations.** After a fork and `retire`, two witnesses went back to their old disks again, and took the dead branch. All the stations and one witness held the order, but only witnesses' showings counted.
The reach stopped for good. Now 15 stations count too. One of them is honest, and has taken the order by the same rule.
The test is `k6_stations_bring_an_order_to_witnesses_that_are_back_on_the_dead_branch`.

**One lying station could stop a forked reach.** It kept its confirmation of the short branch's sharing back until the longer branch had won, and then showed the whole erasure. Everybody left the only branch.
Now confirmations that would end a node's own branch need the same two witnesses or 15 stations. Without a fork that never applies.
The test is `k6_one_station_cannot_end_the_only_branch_with_an_erasure_that_it_has_kept_back`. Each of the two has a safeguard.

The cost, by reading: if the longer branch comes back when just one witness and under 15 stations hold the confirmations, those stay out until a later erasure. The rest sign on the longer branch.

**The dead branch's erasure outranked the live one's.** Two witnesses forgot their rosters too, so the dead branch's order had the later roster. It replaced an erasure that the stations had obeyed, and the key was lost.
K6 had meanwhile gained the rule that an order for a sharing that the log has erased never outranks that erasure, and that ends this too.
The test is `k6_the_erasure_of_a_dead_branch_does_not_outrank_that_of_the_live_one`, with a safeguard.
