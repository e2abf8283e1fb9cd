# Bytes, CPU, links and scale

[The journal's front page](../README.md) says how to read these entries.

## The decisions of 0.4.0

| Entry | About |
|---|---|
| [last-reports-of-parked-reaches](last-reports-of-parked-reaches.md) | What it costs to take a parked reach for a dark one |
| [a-doubling-step-for-a-link](a-doubling-step-for-a-link.md) | A doubling step for a link's places |
| [runs-of-earlier-builds](runs-of-earlier-builds.md) | Runs of earlier builds |
| [overload-before-and-after](overload-before-and-after.md) | Overload, before and after |
| [a-full-link](a-full-link.md) | What a full link needs |
| [waking-ahead](waking-ahead.md) | Waking ahead of the tick |
| [a-flat-profile](a-flat-profile.md) | A flat profile, and a tenth off it |
| [a-quiet-wait](a-quiet-wait.md) | A quiet wait |
| [backlogs](backlogs.md) | Backlogs behind new readings |
| [one-group-through-the-faults](one-group-through-the-faults.md) | One group through the faults |
| [one-rule-for-the-places](one-rule-for-the-places.md) | One rule for the places |

## The decisions of 0.3.0

Read these first, since they replace many of the older rules below. [what-is-left](../testing/what-is-left.md) says which wrong answers they leave, and why.

| Entry | About |
|---|---|
| [many-stations-in-one-process](many-stations-in-one-process.md) | The load program, and what grew with the reaches |
| [parking-whole-reaches](parking-whole-reaches.md) | An overloaded witness serves some reaches in full |
| [places-from-supply-and-cost](places-from-supply-and-cost.md) | How many reaches an overloaded witness serves |
| [fewer-messages-in-an-epoch](fewer-messages-in-an-epoch.md) | The proposal travels with its permit, and most echoes go |
| [the-price-of-a-turn](the-price-of-a-turn.md) | What packets, turns and allocation cost a witness |
| [what-a-relay-costs](what-a-relay-costs.md) | A relay's CPU and connections |
| [costs-against-0-2-0](costs-against-0-2-0.md) | What all the savings gain together, and the long runs among liars |
| [against-the-first-version](against-the-first-version.md) | What the main job has gained and lost since the baseline |
| [a-hundred-thousand-stations](a-hundred-thousand-stations.md) | Five witnesses and 1,000 reaches, on separate machines |
| [where-the-time-goes](where-the-time-goes.md) | 100,000 stations on separate machines, beside the limits |
| [what-a-stuck-reach-costs](what-a-stuck-reach-costs.md) | Witnesses take turns at a signing that liars keep from ending |
| [waking-by-the-room](waking-by-the-room.md) | Where an overloaded witness's capacity goes, and how it wakes reaches |
| [a-flood-across-a-restart](a-flood-across-a-restart.md) | A witness that starts remembers a flood |
| [testing-parking](testing-parking.md) | Parking without need, hidden floods, and the capacity under overload |

## The features around the agreement

| Entry | About |
|---|---|
| [a-stations-memory](a-stations-memory.md) | A station's memory |

## Bytes, CPU and scale

| Entry | About | Now |
|---|---|---|
| [a-pool-of-threads](a-pool-of-threads.md) | A pool of threads, and what it does not cure | Stands |
| [a-stations-messages](a-stations-messages.md) | A station's messages | Stands |
| [a-thousand-reaches](a-thousand-reaches.md) | A thousand reaches on four witnesses | Stands |
| [aggregated-nonce](aggregated-nonce.md) | One aggregated nonce, and commitments without a subgroup test | Stands |
| [bytes-and-cpu-runs](bytes-and-cpu-runs.md) | The runs behind the bytes and CPU | Stands |
| [cheaper-checks](cheaper-checks.md) | The other checks of an epoch and of a ceremony | Stands |
| [cheaper-floods](cheaper-floods.md) | Cheaper floods | Stands |
| [congestion](congestion.md) | Congestion collapse on a witness's link | Stands |
| [half-aggregated-reports](half-aggregated-reports.md) | Half-aggregated reports | Stands |
| [no-idle-polling](no-idle-polling.md) | No idle polling | Stands |
| [sealed-datagrams](sealed-datagrams.md) | Sealed datagrams beside QUIC | Stands |
| [second-link](second-link.md) | A station's second link | Stands |

## The second design

| Entry | About | Now |
|---|---|---|
| [uplink-among-stations](uplink-among-stations.md) | What `--witnesses 0` needs of a link, and why no rule makes radios safe | Went, with that mode ([bug 9](../bugs/agreement/bug-09-no-witnesses.md)) |
| [dialling-out](dialling-out.md) | Stations dial out, and a connection outlives its address | Stands |
| [packet-repair](packet-repair.md) | Lost packets are repaired, not messages | Stands |
| [reaches-apart](reaches-apart.md) | A thread and a set of links for each reach | Stands, but for the shared socket |
| [flooded-basin](flooded-basin.md) | Smaller rations, a socket for each reach, and fewer ceremonies | Stands |
| [a-2-gb-plan](a-2-gb-plan.md) | Fewer bytes, and hedged attempts: tried or weighed, and not kept | Stands |
| [scale](scale.md) | 320 reaches on four witnesses, started at once | Stands |
| [slow-links](slow-links.md) | Processor time in the simulator; Δ and period for LTE-M and satellite | Stands |

## The first design's transport

| Entry | About | Now |
|---|---|---|
| [peer-budgets](peer-budgets.md) | Peers are billed in processor time, and the cheapest goes first | Stands, with other limits |
