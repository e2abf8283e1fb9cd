# A station's second link

**The problem.** The stations of a reach share a few cell sites. When a storm takes those, the reach stops, however many stations it has. The target was to lose two epochs at most.

**The floor.** A radio may stall for 2 s and recover, so nothing can tell a cut sooner. A healthy station is silent between epochs, and learns of a cut at its next report.
So one epoch is always at risk, unless both links carry everything, which doubles the data.

## The options

Only the chosen design was built. The others were dropped by argument.

| Option | Why not |
|---|---|
| A second set of connections, kept warm | Four knocks every 5.8 s are 68 MB a month, and a witness keeps one connection for each key |
| Move when the connections end | That takes over 4 s and then a handshake. It also moves every station when the witnesses are what has failed |
| Return by trying the first link with real traffic | Each failed try risks an epoch |
| Watch the interface by netlink | A fallen tower leaves the interface up, and the unit forbids netlink |
| One socket, with `IP_PKTINFO` on each packet | A socket bound to `peer` would not hear the second link |
| Two sockets, one set of connections, and probes on doubt (chosen) | [The rules](../../docs/transport.md#a-second-link). The wire format and the witness are unchanged |

## What the plain design missed

- When the first interface goes down, Linux sends an unbound socket's packets by the next default route. Nothing fails, so the station would use its second link unseen. It now compares the two sockets' source addresses once a period.
- Witnesses that return answer on both links, and a quicker second link would win the race. So the other link must have worked for a second.
- A modem that is plugged in again has a new index, to which the old socket is not bound. The socket is opened anew.

With over 200 processes founding on two cores, answers came seconds late on both links, and a station moved without a cut. That costs data on the second link until the first has worked for 30 s.

## The trials

[performance.md](../../docs/performance.md#lost-towers) has every run. Among 14 `patient` liars, all honest stations had moved 2.6 s after the cut, and no epoch was lost.
Two earlier runs lost three epochs with the interface down, which misses the target. They ran beside another basin, and polled every station's metrics during the cut.
In the one whose logs were kept, calm was failing too, and all stations had moved within about 4 s. So lack of CPU is the likely cause, but it is not proved for the other.

**A return of all stations.** At the time a disconnected station knocked twice a second, and each member had a ration of seven handshakes of its own. So neither rations nor back-off stood in the way, and neither was changed.
The first epoch after the return cost a witness 94 ms a reach, against 19 in calm. For 320 reaches the excess is 24 core-seconds, or 3 s of 8 cores.
A witness at four fifths of its quota stayed at the quota, and signed nothing in 40 s. That is not mended here.
