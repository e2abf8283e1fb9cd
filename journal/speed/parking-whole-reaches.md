# Parking whole reaches

## The problem

Witnesses with two thirds of the CPU that they needed soon signed nothing on time. They shed single epochs, and a shed epoch cost 89% of a signed one, since its reports, positions and the consensus on `missed` all still came.
The target was 80% of the capacity at twice and at ten times the load, with floods served first, and every reach on time within two epochs of the overload's end.

**The target is not met.** With the first rule for the places, witnesses settled at 76% of their capacity at twice the load, and at about 40% at five times. [The tests](testing-parking.md) say what those runs changed.
[A later rule](places-from-supply-and-cost.md) replaced that one, and this entry describes the first.

## The choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| How do witnesses agree on what to serve? | One order, of which each serves its own prefix. No message is needed, and a liar changes nothing | A vote for each reach. A liar beside a dead witness could then silence the stations, and stop the brackets too |
| How long does a notice last? | Until the witness says otherwise | A lease until the next turn. An overload's end could not wake the stations, and renewing it costs 60 packets |
| How are the rest served? | Short turns by the clock, and a fixed set in the places that are left | Long turns for all. Each waking costs more than an epoch |
| How is a flood seen in a parked reach? | Turns, and the word of 15 stations about their own gauges | Turns alone, which come less than twice an hour at ten times the load |
| Does a parked reach that feeds a dam pass its reports on? | No. It is served next after the floods | Even with stations that sent nothing urgent, a refused epoch cost 44% in the earlier trial |

Only the chosen ones were built. They replace postponed and shed epochs, stuck reaches, and the order of epochs.

## What failed

Each row is one run on unoptimised programs, with 32 or 40 reaches, five witnesses and four shared cores.

| Guess | What happened | What changed |
|---|---|---|
| A parked reach costs only its packets | With 4 places for 40 reaches, a witness still took 21 ms for each reach and epoch, against 23 ms in calm. Four fifths was HTTP, since a relay asked for each unknown epoch five times a second | A witness's stream says that it has parked, and the relay then asks it nothing. A relay also backs off where nothing settles |
| There is time to wait until epochs are late | The wait for a thread grew to 9 s. Peers hung up, and the handshakes kept the witness behind with all but one reach parked | It parks as soon as the wait is four times its limit, and a parked reach's work goes last. The wait then ended within 10 s |
| Halving the places at each review finds the capacity | The backlog outlasts a cut, so it went down to 2 places where 16 fitted. The quick return then overshot, since waking is dear | It cuts to the CPU that it is measured to get, over a place's cost. The next run still fell to 3 places, so this has shown no gain yet |
| One reach's slow commit is a sign | It halved the places of an idle witness | It takes three reaches, and a first cut is small unless epochs are late |

## What is open

- The first cut is right, but the backlog outlasts it, and further cuts then go far too deep.
- Waking a reach was not profiled. In a turn the stations exchange the time, fetch the gap and send their kept reports.
- The model in `node/src/parking/tests.rs` reaches 80%, but has no cost for waking and no lag. It is no evidence for real witnesses.
