# The first design, which was replaced

[The journal's front page](../README.md) says how to read these entries.

## The first design's epochs

| Entry | About | Now |
|---|---|---|
| [baseline](baseline.md) | The slow agreement alone | Went |
| [fast-agreement](fast-agreement.md) | Agreement in one round trip, with a slow path | Went; its echoes and certificates are in A3 to A6 |
| [star-or-all-to-all](star-or-all-to-all.md) | Echoes to all, not to the leader | Went: stations talk only to witnesses |
| [deputy](deputy.md) | A deputy for a dead leader | Went: the second view serves (A8) |
| [hoarded-mandates](hoarded-mandates.md) | When a station may complain of a new leader | Went; see A11 |
| [stragglers](stragglers.md) | A station that hears everything late follows the others | Went |
| [signing-attempts](signing-attempts.md) | One signing attempt at a time, or several | Went: witnesses coordinate (S2) |
| [greedy-coordinators](greedy-coordinators.md) | Lying coordinators who use up the processor | Went: witnesses coordinate (S2) |
| [missed-and-unknown](missed-and-unknown.md) | Trials and appeals before an epoch is missed | Went: the witnesses' consensus settles it (C) |
| [scorecard-agreement](scorecard-agreement.md) | A broadcast for the scorecard | Went: it is on a page (K7) |
| [overload](overload.md) | Asking less often on a starved machine | Went; the search for outcomes was rewritten |

## The first design's keys

| Entry | About | Now |
|---|---|---|
| [ceremony-paces](ceremony-paces.md) | Ceremonies at several paces | Went: a plan waits on a board (K2) |
| [appraisals](appraisals.md) | Agreeing on what is said of the dealings | Went; see K4 |
| [choked-links](choked-links.md) | Stoppage time for choked links | Went |
| [false-objections](false-objections.md) | A liar who objects to every ceremony | Went |
| [starved-ceremonies](starved-ceremonies.md) | Ceremonies that give way under load | Went |
| [willing-swaps](willing-swaps.md) | A willing swap in ten seconds | Went: the authority dates a roster (R1) |
| [one-successor](one-successor.md) | Electing one successor for a generation | Went: the authority dates a roster (R1) |
| [rescue](rescue.md) | Dealing again from an older sharing | Went; the idea is in K2 |
| [spare-hearings](spare-hearings.md) | Signing with older shares | Went; the idea is in S5 |
| [repairs-in-time](repairs-in-time.md) | Repairing a lost share among liars | Went: a share comes back from its parts (K5) |
| [key-holes](key-holes.md) | The holes that a review found in the key | Went, and is why |

## The first design's transport

| Entry | About | Now |
|---|---|---|
| [knocks](knocks.md) | Knock first, dial second | Went; a knock now works as in [dialling-out](../speed/dialling-out.md) |
| [one-trip](one-trip.md) | Two repairs for each urgent message | Went; see [packet-repair](../speed/packet-repair.md) |
| [downlinks](downlinks.md) | Credit for the downlink | Went: no station can address another |
| [memory](memory.md) | A limit on QUIC's streams | Went: each lane is one stream |

## Records of runs

| Entry | About | Now |
|---|---|---|
| [first-against-second](first-against-second.md) | Both designs in turn on the same links, and what the second loses | Stands |
| [first-design-performance](first-design-performance.md) | 960 stations on one machine | The first design's |
| [first-design-links](first-design-links.md) | Cellular links, the worst epoch, and 320 reaches | The first design's |
| [first-design-on-field](first-design-on-field.md) | Field links, to compare the second design with | The first design's |
| [first-design-testing](first-design-testing.md) | The simulator, faults, power cuts and fuzzing, and what each found | The first design's |
| [first-design-scorecards](first-design-scorecards.md) | How soon a drifting gauge was flagged | The first design's; the arithmetic stands |
