# A roster that the last voucher's members endorse

**The problem.** A roster's voucher takes 16 stations, and a bracket only 15. A calibration or a swap that began while 15 were left blinded every dam: `scripts/gates` counted 82 of 209 and 113 of 234 deadlines without a bracket.
[A first mend](a-bracket-with-the-last-few.md) had the dam check amendments. It let a thief with 14 stations' keys set a level, and made the dam depend on the protocol's crate.

**The rule** is S8 in `docs/protocol.md`. The members of the last voucher sign the new roster's digest with their own keys, and a dam takes the roster on 15 stations' and three witnesses' signatures.

| Option | Why it lost or won |
|---|---|
| Hold a roster back until it is vouched for | It changes the log's voting, and a calibration would wait for the whole outage |
| Sign the voucher at the enactment, before the roster's date | It mends the swap, but not a calibration that is ordered with 15 left |
| 15 stations of the last voucher alone | After a swap, 14 liars and the leaver's key are 15 |
| Three witnesses, and 15 stations of the new roster | Three lying witnesses and 14 liars could invent the fifteenth |
| **15 stations and three witnesses, all of the last voucher** | Chosen |

Only the chosen one was built. The journal's first entry had refused the third option, and overlooked that the witnesses can join it.

## Why it lets no new coalition set a level

1. If one of the three witnesses is honest, or one of the 15 stations, the roster is one that the reach has really had in force.
2. Otherwise the coalition holds three witnesses' and 15 stations' keys of the dam's newest voucher. With those it could always deny every later roster, answer the challenge, and sign 15 false reports.
3. Only a voucher's members count. An endorsed roster's newcomer never does, so no chain of endorsements adds a key.
4. The roster is never saved, and never chooses a new dam's datum. A newer voucher displaces it whatever its date, and drops the reports that were taken under it.

This argument was checked by its author alone. The dam's tests in `guard/endorsement_tests.rs` try each of its steps.

## A restart among the last three witnesses

The first mend's other half is back. It had been removed because a witness that was put back from a snapshot could name an old roster.
A witness that was cut off during a swap has always been able to do that, and a dam has always counted it. So a witness that is put back is one of the two faults that five bear, as it is everywhere else.
It must now also have heard 15 stations. To stay on an old roster, it has to be cut off from every honest station and every informed witness.

## Three turns at the challenge

One witness served challenges in each epoch. So a dam waited an epoch for each dead witness, and also if it just missed another dam's pool.
Now three of five have a turn, one after another, and a later one finds nobody waiting if an earlier one has answered. For that, a server withdraws its nonce as soon as its last client is answered.

| Option | Why it lost or won |
|---|---|
| Skip a witness that has not been heard | A liar that talks still wastes the epoch, and a second dam still waits |
| The first witness tells the others that it has served | A liar says so and does not serve |
| A ration for stepping in | Strangers use it up, and then a dead witness costs a deadline again |
| **Three turns, each with its own timer** | Chosen. It needs no new message |

The group key's ration is as it was, since each witness spends only its own. A flood can now have three plain signatures of each station in an epoch, which is 7.8% of its bytes by the earlier figure of 2.6% for one.

## Crests beside two dead witnesses

Crests did not come back in `restarts-beside-two-dead`, for two reasons. A station sent its record only while it saw outcomes, and went on only when four witnesses had saved a message.
Nothing was lost, but the record stayed on a station that might drown. While nothing is settled, a station now goes by the witnesses' time, and three witnesses' answers are enough.
A station that has restarted meanwhile still waits for a fourth, since only a quorum can tell it which epochs it has reported.

## The record under other faults

Power cuts on real file systems and at each step of sending, 64 kbit/s radios, and liars that send all the late reports they may found no fault.
A station that had missed a calibration did lose data. The witnesses' time is urgent and rosters are not, so it could sign its 12 oldest entries on the old scale, and the witnesses dropped them.
Signing only in its second epoch in touch narrowed that, and [a later change](../gauges/a-calibration-voids-reports.md) ended it.

## A paused dam

A dam whose kernel's clocks stood still cannot tell a pause from a second of silence. A hypervisor can: its hardware clock usually follows the host's, and VMClock counts restores and migrations.
The dam adds what they show to its wall clock, so the rule for a jump of that clock does the rest. Both were tested only with files in the devices' place.

## What the scenes show

Each ran once with a period of 4 s, three at a time on two cores. No level was wrong, and no deadline lacked a bracket or a level.

| Scene | Deadlines without a bracket before | Now |
|---|--:|--:|
| `unsigned-calibration` | 82 of 209 | 0 of 209 |
| `unsigned-swap` | 113 of 234 | 0 of 224 |
| `restarts-beside-two-dead` | 53 of 201 | 0 of 201 |

The last also lacked 10 of 20 crests until the record was mended, and then none. `healthy`, `silent`, `near`, `equivocating` and `two-witnesses-dead` had no breach either.

## What is left

A swap leaves no bracket if its leaver is dead, and only 14 other stations of the old roster are left at its date. The old roster would have had none either, but the newcomer's report now goes unused.
A dam cannot safely do better. It hears 14 stations and three witnesses of its voucher name a fifteenth station, and it hears the same if those 17 lie and have invented that station.
The authority's signature on the swap would show that the station is not invented, but not that the swap was enacted. If it was not, the liars and a lying newcomer are 15.
The Python client does not read endorsements.
