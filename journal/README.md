# The journal

One entry for each decision: the problem, the options, the numbers and the wrong guesses. [docs/](../docs) says how the system is now.

Basin's protocol was built twice. **Went** means that the decision went with the first design. An entry's figures, commands and file names
are those of its day, even where it stands. Rules such as K5 are in [protocol.md](../docs/protocol.md).

## The second design

| Entry | About | Now |
|---|---|---|
| [second-design](second-design.md) | Why the first design was left, and the choices in building this one | Stands |
| [second-simulator](second-simulator.md) | The judge by the second table, and what it found | Stands |
| [uplink-among-stations](uplink-among-stations.md) | What `--witnesses 0` needs of a link, and why no rule makes radios safe | Went, with that mode ([bug 9](bug-09-no-witnesses.md)) |
| [dialling-out](dialling-out.md) | Stations dial out, and a connection outlives its address | Stands |
| [packet-repair](packet-repair.md) | Lost packets are repaired, not messages | Stands |
| [reaches-apart](reaches-apart.md) | A thread and a set of links for each reach | Stands, but for the shared socket |
| [flooded-basin](flooded-basin.md) | Smaller rations, a socket for each reach, and fewer ceremonies | Stands |
| [the-honest-end](the-honest-end.md) | Among few reports, the expected level is favoured | Went, but for ties ([bug 8](bug-08-minority-of-lies.md)) |
| [dying-leaders](dying-leaders.md) | A leader that shows no signature is replaced | Stands |
| [a-2-gb-plan](a-2-gb-plan.md) | Fewer bytes, and hedged attempts: tried or weighed, and not kept | Stands |
| [scale](scale.md) | 320 reaches on four witnesses, started at once | Stands |
| [slow-links](slow-links.md) | Processor time in the simulator; Δ and period for LTE-M and satellite | Stands |
| [relay-trust](relay-trust.md) | A relay takes only what proves itself | Stands |
| [signing-rosters](signing-rosters.md) | The authority's only state is its file of rosters, and it signs only on proof | Stands |
| [witness-swaps](witness-swaps.md) | Why a witness's swap takes up to three periods | Stands |
| [missed-proofs](missed-proofs.md) | The proofs of missed epochs are kept on disk, as history | Stands |
| [true-answers](true-answers.md) | What a leaver, `audit` and `retire` may claim | Stands |

## Gauges, disks, dams and residents

| Entry | About | Now |
|---|---|---|
| [archive-format](archive-format.md) | An epoch's number is its place on the disk | Stands |
| [saved-state](saved-state.md) | Two logs of fixed size take turns | Stands, though stations no longer save a permit |
| [nonce-torsion](nonce-torsion.md) | Nonce commitments are not tested for torsion | Went: they are now ([bug 46](bug-46-small-openings.md)) |
| [scoring-gauges](scoring-gauges.md) | Gauges are compared in pairs | Stands |
| [lags-and-liars](lags-and-liars.md) | A lag must follow a law, and the worst pair is allowed for | Stands |
| [late-gauge-answers](late-gauge-answers.md) | After a serial gauge's timeout, an epoch is let pass | Stands |
| [synthetic-traces](synthetic-traces.md) | Synthetic traces have dead sensors only on request | Stands |
| [dam-acceptance](dam-acceptance.md) | A dam believes a signature and its own clock | Stands |
| [dam-modbus-server](dam-modbus-server.md) | The dam frames its own Modbus answers | Stands |
| [residents-page](residents-page.md) | The page checks every number that it shows | Stands |
| [crowds](crowds.md) | HTTP is paced, and shared out by origin | Stands; the figures are the first design's |
| [process-control](process-control.md) | Which process a pid file names | Stands |

## Testing

| Entry | About | Now |
|---|---|---|
| [outside-judge](outside-judge.md) | Clients record, and one function judges afterwards | Stands |
| [simulator-judge](simulator-judge.md) | Promises are demanded where owed, and a signature counts if it could be made | Stands |
| [who-is-out](who-is-out.md) | Only injected faults put a station out | Stands; the breaches that it found went with the first design |
| [excuses](excuses.md) | What a judge may excuse | The method stands; the excuses went with the first design |
| [liars](liars.md) | A liar is an honest node in a shell of tricks | Stands; the holes that they found went with the first design |
| [fuzzing](fuzzing.md) | Live machines are fuzzed from recorded tapes | Stands |
| [removed-safeguards](removed-safeguards.md) | Safeguards are taken out of a copy of the source | Stands, with a new list |
| [retired-tests](retired-tests.md) | What became of each of the first design's tests | Stands |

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
| [knocks](knocks.md) | Knock first, dial second | Went; a knock now works as in [dialling-out](dialling-out.md) |
| [one-trip](one-trip.md) | Two repairs for each urgent message | Went; see [packet-repair](packet-repair.md) |
| [downlinks](downlinks.md) | Credit for the downlink | Went: no station can address another |
| [peer-budgets](peer-budgets.md) | Peers are billed in processor time, and the cheapest goes first | Stands, with other limits |
| [memory](memory.md) | A limit on QUIC's streams | Went: each lane is one stream |

## Records of runs

| Entry | About | Now |
|---|---|---|
| [second-campaign](second-campaign.md) | Every fault scenario on the second design, and those that failed | Open: `basin-plead` |
| [first-against-second](first-against-second.md) | Both designs in turn on the same links, and what the second loses | Stands |
| [first-design-performance](first-design-performance.md) | 960 stations on one machine | The first design's |
| [first-design-links](first-design-links.md) | Cellular links, the worst epoch, and 320 reaches | The first design's |
| [first-design-on-field](first-design-on-field.md) | Field links, to compare the second design with | The first design's |
| [first-design-testing](first-design-testing.md) | The simulator, faults, power cuts and fuzzing, and what each found | The first design's |
| [first-design-scorecards](first-design-scorecards.md) | How soon a drifting gauge was flagged | The first design's; the arithmetic stands |
