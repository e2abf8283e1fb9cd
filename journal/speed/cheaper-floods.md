# Cheaper floods

**The problem.** Among 14 `flood` liars, a reach cost a witness 195 to 222 ms an epoch, and a healthy one 36 to 40. The target was a fifth of that. It is missed: the cost is now about half.

**The floor.** Such a witness gets 2,400 packets an epoch, and sends 1,400. At 4 µs each in warm batches, those take 15 ms. With a healthy epoch's 20 ms, the floor is about 35, and that leaves nothing for the protocol's answers.

## What was tried

Each figure is a witness's ms an epoch, from `scripts/bench --reaches 1 --relays 1 --links cellular --liars 14 --strategy flood`.

| Change | Without | With | Runs |
|---|--:|--:|---|
| [Sealed datagrams](sealed-datagrams.md) | 254 | 267 | One each, on a crowded machine |
| Reading a flooded reach's socket every 10 ms | 156, 161, 165 | 104, 105, 121 | Three each, side by side on four quiet cores each |
| The same, on two cores that the liars shared | 248 | 234 | One each |

The step from about 208 to 161 is the pool of threads, batched system calls and a compact table of links together. The table was not timed by itself. Walking over all links had been an eighth of the profile.

**The pause has a price.** The median epoch went from 660 to 754 ms to 724 to 773. An honest station's bytes went from 5.2 KB to 6.3, probably because more epochs pass the times at which nodes repeat themselves.
I nearly dropped the pause after the crowded run. Where the witness must wait for a processor anyway, packets gather by themselves.

## Why not a fifth

The profile is flat. On the crowded machine the protocol took 26%, taking packets 22%, making them 16%, scheduling and waking 13%, and sending 7%. Only less work would help.

At three of the four witnesses, each liar sends about 64 messages a period, and its budget is 100. It then draws its whole ration of answers. By my count an honest station may need 70 at the worst:
a share for each attempt, echoes that a lying witness provokes, and its clients' questions about the present. A smaller budget would hold such a station back, and that costs epochs.

These would improve the figure, and were not built.

- *Refuse bulk messages that come on an urgent lane.* Our liar sends them so. A real one would use the bulk lane.
- *Tell a peer that has spent its budget to pause.* Our liar uses the honest transport, and would obey.
- *Drop a blamed peer's packets unread.* Half the liars are never blamed, and `retire` [needs the others' confirmations](flooded-basin.md#a-price-that-was-too-high).

## Dead flooders

`basin fleet` showed killed flooders as alive. A message's age counted from when it left QUIC's buffer, and a throttled peer's 64 KB there lasted for many periods.
It now counts from the peer's last packet. A test of the transport shows that; `fleet` itself was not run again for it.
