# Attacking the promises

[Fewer messages in an epoch](../speed/fewer-messages-in-an-epoch.md) made a station's silence mean that it holds the proposal. This entry records an attack on that change, and on the kept relays and the price of a wait.

## What it found

Reading found all three gaps, and no random run did. They need lies that are timed to the millisecond, or a roster that comes late, so they were shown in the simulator or a unit test, and not on real processes. Each test failed before its mend.

| Gap | Cause | Mend |
|---|---|---|
| Beside three lying witnesses, two honest ones that served one after the other let a second level be signed (L2) | A witness that parked showed only unsigned proposals. It used to pass a signature on at once, and now leaves out the stations that have promised | It also shows a signed epoch's proposal, if it has not yet joined |
| One lying coordinator had a station score by 16 reports of 30 (A8) | A station with a late promise is sent the signature and no proposal, but the reports for scoring were chosen as if it had that proposal | A late first echo is answered with the proposal's reports that it lacks. Sending the proposal to every such station would have cost each 1.9 KB after slow epochs |
| At a witness's removal, an honest witness sent a proposal that fails its check | A quorum of the old roster has as many votes as the new one has seats, so it passed for unanimous, and the prevotes were left out | The permit must be of the epoch's own roster |

A new scene has the only honest witness precommit at 13 moments around the promised time, and die 3Δ after the signing. No second level is signed.
No liar made false promises or forestalled true ones, so the simulator now has `basin-sim run --lie hush`. Seeds do not draw it, since that would change the scene of every seed that a test names.

## What was run

| Runs | Count | Result |
|---|--:|---|
| Fresh seeds with one to four lying witnesses, of which 467 had `hush` | 972, with 56,517 epochs | No breach |
| Campaigns on real processes: lying and restored witnesses, partitions, swaps, emptied disks and two calibrated days of one reach | 26 | All passed |
| Upgrades from wire format 11, calibrated and in a flood. Three had dams, and one had 30 stations and pages on both sides | 6 | No reading was lost, and the key stayed. The change cost one or two epochs |

The real processes and the first 382 seeds ran without the three mends. `basin-day-calibrated` was not run, for want of cores.

In a basin whose nodes share one directory of charters, a station that was off through the upgrade and a later swap did not come back on its old program, which cannot read the newer rosters there. It did once it was started on the new one. A station with a directory of its own changed programs by itself.

The stalls that once made an epoch late while the worst liars were being found out cost no epoch in 40 further scenes. So that known issue has no test that is expected to fail.
