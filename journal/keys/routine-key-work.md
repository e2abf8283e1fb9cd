# Routine key work: fewer sharings, and cheaper ones

**The problem.** Every roster caused a new sharing, in every reach at once: `basin set` left 41 of 384 epochs on time on six cores.
A sharing cost a station 145 to 300 KB, and liars could have one made every 10 s.

## When to reshare

A sharing is replaced when its stations change, or a witness leaves (`keys/renewal.rs`).

- **A witness's swap keeps one of its two sharings.** To split the same shares again, and drop the old parts, would be cheaper. But the old parts would still fit a live share,
  so one liar and two leavers would keep three for good. And no confirmation would show that the new parts had arrived before the old ones went.
- **One or two witnesses keep both,** since a removal there waits for confirmations (R4).
- **A trap.** Coordinators took Δ from the sharing's roster, so a new Δ would have waited a day. They now take the one in force.
- **Pace.** The desk hands lists in half a second apart, within 15 s. The daily sharing falls anywhere in three hours, and never later than before.

## What a sharing costs

A station needs 80 bytes of each 2.3 KB dealing. The floor is about 15 KB: the 30 signed keys that it deals to (6), its own dealing (2.3), 16 pieces (1.3), the result, its parts and the erasure (5).

| Option | Verdict |
|---|---|
| Check nothing before the result, and then only the sum | Not built. Each of 14 liars could spoil a whole ceremony, past a swap's minute |
| Let only 16 deal | Not built. Liars can deal late, and it saves under half |
| Excerpts, acknowledged by the dealing's digest | Not built. A lying witness could have a bad dealing acknowledged |
| **Excerpts, acknowledged by a hash of the piece's point** | Kept. Each witness checks the receipt against its own copy |

A station no longer checks that a later sharing is the sum of 16 signed dealings. It checks its share against the sharing, and the sharing's key against its pin.
Three lying witnesses could make up shares for 15 seats, but not for a sixteenth, and learn nothing by it. [The review](cryptography-review.md) found that this needs a check of the sharing's threshold, and added it.

`basin-sim measure --links cellular`, a station's KB both ways, one seed. Rows with liars have 14 and a witness, for a reach's first 120 epochs.
The second column is the commit "Send a station only its own piece of each dealing". That also sends a dealing up once, omits the plan from a result, and stops piled-up offers from each bringing a copy.
Those three were not measured apart.

| | Before | With excerpts |
|---|--:|--:|
| A healthy epoch | 9.6 | |
| A swap, with its records and voucher | 180 | 71 |
| An epoch among `plead` | 66.5 | 28.1 |
| An epoch among `mixed` | 47.0 | 34.0 |

One plea's sharing is now 40 KB: 10.8 of records, 2.9 of excerpts, 2.2 of its dealing, 2.0 of receipts, 7 of parts, keys and offers, and 15 of packets' overhead.
In idle epochs the board and the log send nothing, but for a page's posts once in 72.

## Pleas: the target is missed

The target was well under 1 KB an epoch, even in the first ten minutes. Counting sharings at 40 KB, the worst liars cost 10 KB in the first ten minutes, 8 over the first hour, and 0.8 at most after that.
The cause is the promise that a share which a station never had comes within a minute, four times in a row. A liar can act just like such a station, so 14 get 56 sharings.
A rule that made a fifth plea wait an hour among many pleaders halved the first hour's cost. It was removed: [the promise check](../testing/promise-checks.md) showed that an honest station then waited too, where 80 s from its last plea had been enough.

| Not built | Why |
|---|---|
| Refuse a station that has confirmed, or whose parts are held | It would silence today's `plead`, but a liar need only confirm nothing |
| One prompt plea each | About 18 sharings, but an honest station's second loss could wait an hour |
| Have the old dealers encrypt one piece again | A lying dealer refuses, and it takes a sharing after all |
| Derive the next decryption key from the share and the identity | Honest stations would hardly ever plead. But an old share and a later theft of the identity would open every sharing between |
| Split each decryption key among the witnesses, as founders do | Safe, and it would justify one prompt plea each. It doubles the parts. This is the next step |

## Other requests

A lying witness could ask 2 KB a second of each station, which is 10 KB an epoch. I first cut that to a tenth outright, and a test failed: a witness whose answers had been lost for twelve minutes
could not finish its greeting. So the first mebibyte keeps the old rate. The price is that history which only stations still hold comes back ten times as slowly.
What a lying witness sends unasked cannot be bounded, and a station answers its offers with as many bytes.

## Real processes

32 reaches of 30 on 8 cores, three runs of old and new in turn, with all the changes together. The judge had 58 s for 8 epochs, or 100 s with the founding. That was too short, and most runs gave no count.

| | Before | After |
|---|---|---|
| `basin set` | 23 to 44 s; no count | 22 to 25 s; one count, 0 of 256 late |
| A witness's swap | Unfinished at 50 s; no count | 38 to 41 s; one count, 0 of 256 late |
| `plead` | No count | Three counts, 0 of 768 late |
| All three, in core-seconds | 2,192 to 2,327 | 1,378 to 1,679 |

## Late first epochs

The guess was that the founding's leftovers make a reach's first epochs late among `patient`. In one simulated reach, the station that I watched sent and got no message of the log, parts or voucher in its first four epochs.
The likelier cause is that coordinators have no strikes yet (S7), as [the long runs](../agreement/on-time-among-liars.md) found. Nothing was changed, and it was not examined on real processes.

## Tests that changed

No judge changed, and no test was deleted.

- **A new setting or witness was their way to a sharing.** They now plead for it, or swap a station: `honest_pleas.rs`, `rescues.rs`, the scenes of a hidden result and a longer branch in `forgetting/`,
  `recovering/{countersigning,forks,lying_survivor}.rs`, `k6_the_commands_work_however_many_…`, `k6_a_leaver_is_released_at_once_…`, `k5_a_share_that_was_split_among_five_…`, `k5_a_confirmed_share_outlives_…`,
  `k6_an_order_that_is_pending_…`, `k6_a_station_that_was_emptied_during_the_plan_…` and `o7_no_station_erases_for_a_replaced_key_…`. That one and `o8_a_vacated_seat_…` no longer expect a sharing of a setting's roster.
- **They lose dealings or acknowledgements,** and now lose excerpts or receipts: `k6_the_last_sharing_that_the_honest_hold_…`, `k2_a_swap_deals_from_the_older_sharing_…`, `o7_nothing_is_erased_while_…`, `b4_a_ceremony_waits_…`,
  and the sleepers' scenes in `attacks/{old_secrets,swaps}.rs`.
- `k2_pleaders_force_sharing_after_sharing_…` runs for 40 epochs, not 24, to see as many sharings. `plead` now has at most two of its gang barred, since those cannot plead.
- `limit_pleading_liars_…` found no late epoch on a fortieth of a processor, once the epoch's messages and checks were cheaper too. So `k2_pleading_liars_make_no_epoch_late_…` now demands none there as well.
  The limit shows on a fiftieth, with 11 of 12 epochs late. Silent liars make none late on a hundredth.
- `b3_one_offerer_is_asked_…` expects the first offerer to be asked again later than the second.
- `a5_c4_liars_gain_nothing_from_bids_that_straddle_the_deadline` failed its control, that some epoch is signed. In a run of 60 only the last was, as the network healed, so that control rested on luck.
  It keeps its 15 epochs in which up to two honest witnesses have the bids in time, and [has more](../disks/fewer-syncs.md) in which all three do.
