# Bug 48: pleading liars on shared processors (partly open)

**Found by** the reviews of the last release.

**How it shows.** `basin-plead` passes on 32 idle cores. On 8, the review found 43 of 1,036 epochs late or missed. One core shows it too:
`scripts/bench --reaches 4 --liars 14 --strategy plead --lying-witness --epochs 24 --warm-up 0 --seed 1` missed 31 to 33 of 96, and none with `silent` liars.

**Cause,** from that run, with `perf` and a count of the simulator's messages. Liars have a new sharing made every 10 s.

| For each epoch | `silent` | `plead` |
|---|--:|--:|
| A station's processor time | 11 ms | 30 ms |
| What a station hears | 6 KB | 146 KB |
| A station's wait for the processor | 0.2 s | 2 s |
| All nodes together, of one core | about a third | all of it |

No function stands out: curve arithmetic leads, the kernel has 14%, and the C library, mostly its allocator, 12%. A ceremony needs 65 KB of dealings for each station. Once answers are slow,
each dealing is asked of every witness and each offer is repeated, so a late ceremony costs several times as much. Each daemon put its urgent messages first, but could not put another process's first.

**Fix.** A ceremony gives way to the open epoch (B4): bulk messages stay in their inboxes from the tick until the signature. The machine says when, and the daemon and the simulator both obey.
In three pairs of that run, each side by side on a machine that was busy with other work, the misses went from 51 to 25, from 76 to 36, and from 64 to 17.
The first two pairs had a narrow window on loopback, which [was then widened](../links/bug-53-full-radios.md).

**Tests.** `b4_a_ceremony_waits_for_the_open_epochs_signature_but_not_for_ever` fails without it. So far the simulator's processor took all messages in their order of arrival, which the daemon never did.
Now it takes urgent ones first. That alone made `k2_pleading_liars_make_no_epoch_late_on_shared_processors` pass, at a twentieth of a processor, so that test does not show this fix.
A second reader found that kinder than the daemon, which takes a bulk message after each 2 ms of urgent ones. The simulator now does so too, and the test still passes.

**Cost.** No format changes. During a ceremony, posts, greetings and history wait for the signature: as a rule under a second, and at most two thirds of a period.
So if the signature needs a station that was emptied during a ceremony, that has its share after 4.3 s, for 0.8 s, and one more epoch is missed.

**Left.** Reaches tick at different moments, so on a shared core one's ceremony runs in another's open epoch. And the witnesses' votes on a record, of 8 KB each, are urgent.
`k2_pleading_liars_make_no_epoch_late_on_scarcer_processors` is expected to fail, at a thirtieth.

Tried and not kept: putting off the node's own dealing, answers and offers too, from Δ before the tick, in liars as well. That missed 44 and 74 of 96, on a machine that was as busy.
Not tried: a rest after bulk work that grows with the wait for the processor, or a wait between pleas that grows with the last ceremony's length. Either would work across reaches, and would slow honest swaps or repairs.
