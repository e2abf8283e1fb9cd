# Bug 2320: one seed judged the cost of pleading liars

**Found by** a run of the long tests.

**How it showed.** `known_issue_pleading_liars_make_no_epoch_late_on_a_fiftieth_of_a_processor` had 5 of 12 epochs late, where it allowed 3. Before the last fixes it had 1.

**Cause.** The test, which had one seed. We suspected the 9 KB of commitments that each station now checks ([bug 2120](bug-2120-witnesses-that-all-lie-made-up-shares.md)), and the spot checks of shares. Late epochs, of 12 for each seed:

| Code | Seed 0 | Seeds 0 to 11 | 12 to 23 | 24 to 35 | 36 to 47 | 0 to 53 | Seeds of 54 with over 3 |
|---|--:|--:|--:|--:|--:|--:|--:|
| Before both (b1f71a11) | 1 | 15 | 29 | 17 | 36 | 103 | 13 |
| With both | 5 | 30 | 35 | 16 | 22 | 108 | 13 |
| Without the spot checks | 5 | 30 | | | | | |
| Without the check of commitments | 1 | 15 | | | | | |

The spot checks change no latency. The check of commitments moves single seeds both ways, and the first dozen made it look twice as bad. Over 54 seeds it costs nothing that we can measure.
In 54 runs no honest station was sent commitments during the measured epochs, so this scene says nothing of what those cost a starved machine.

A run either stays on time, or tips over and loses many epochs in a row. In seed 0 the witnesses then show, propose and precommit a record of 7 KB round after round, and those messages are urgent.

**What failed.** A plan or result gives way only while the last epoch is signed (B4). We let it give way while any of the last 12 is, as bulk messages do. Seeds 0 to 11 still had 30 late epochs, and seed 0 the same 5, so that was dropped.

**Fix.** The test allows 3 late epochs a seed as before, but on average over seeds 0 to 11. The old code's worst dozen just meets that. The known issue stays open.
A second reader found that less strict: the old code has 15 on that dozen, and no single run is bounded. So the old demand stays, as the expected failure `known_issue_pleading_liars_make_at_most_three_epochs_late_in_one_run`.
