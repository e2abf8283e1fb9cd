# Bug 503: liars' ceremonies did not give way to the epoch

**Found by** running `k2_pleading_liars_make_no_epoch_late_…` on other seeds.

**How it showed.** With a fortieth of a core for each node, 14 pleading liars and a lying witness made epochs late on 7 of 12 seeds. On one, the last six epochs of twelve were lost.

**Cause.** B4 covered a plan that names a plea, while it is under way. The traces showed three gaps:

1. A plan that follows a failure, or a cheat's conviction, names no plea. Liars cause both. Each proposal cost every witness 2Δ, once a round.
2. Between two such plans no ceremony counted as under way. A witness then took one piled-up dealing after each urgent message.
3. A plan or result that was locked and not settled was shown and proposed in every round, whatever the epoch needed.

**Fix.** Every plan and result gives way, fresh or locked. Bulk messages also wait while a new plan is due for a failure or a cheat.

| Rule | Seeds with a late epoch |
|---|--:|
| Before | 7 of 12 |
| Plans after a failure give way, and bulk messages before them | 5 of 15 |
| All fresh plans do, and bulk messages after a conviction | 1 of 15 |
| Locked ones do too | 2 of 20, one epoch each |

The last step ended the one run in which the witnesses stayed busy with a locked result. In the two that are left, the lying witness proposed during the epoch, and repeated offers of posts had piled up.
Those witnesses are given up to twice the work that they can do, so a fortieth of a core is at the edge.

**Tests.** `b4_a_ceremony_gives_way_whatever_its_cause_and_however_often_it_is_proposed` has three of the seeds that failed. The simulator is deterministic, so neither test can fail by chance, but a change of timing can move a seed over that edge.

**Cost.** A swap's plan and result can each wait a round or two for the open epoch's permit.
