# Finding a peer again: knock first, dial second

**The problem.** A station that restarts or is reconnected has two epochs to be useful again, in both
directions. But 14 peers may be dead for days, and then the whole station may send 40 KB an epoch.

**Options.** The first two are arithmetic, and were not built.

- *Redial with QUIC.* A dial is 1,228 bytes on the wire. Once a second at 14 dead peers is 86 KB an
  epoch, and backing off to fit the budget makes a healed partition last several epochs.
- *Keep connections for ever, with keep-alives.* This pays for every healthy peer too, and QUIC's probes
  back off without limit. It also needs a rule for two dials that cross.
- *Knocks* (chosen). A node without a connection sends 44 bytes, eight times a period: 352 bytes an
  epoch for each dead peer. Only the lower key dials, and only at a peer that it has just heard, so dials
  never cross and none is wasted. A healthy connection sends nothing while it is idle.

Whatever a replaced connection had not got acknowledged is sent again on the new one. In the simulated
network with 100 ms round trips, messages pass both ways within 600 ms of a restart, and within 1.2 s of
the end of a partition of any length from 0.3 s to 10 minutes (`transport/tests/peers.rs`).

**One QUIC endpoint for each peer.** The source address says whose a packet is before any cryptography
runs. So a stranger costs one hash lookup, every budget is a peer's own, and each TLS configuration
accepts exactly one key. The price: someone who can forge a peer's source address can use up that
peer's packet budget. They could equally fill the link.

**A wrong guess.** At first a peer was given up after 2.4 s of silence. When 960 stations made their
keys on one overloaded machine, the witnesses fell further behind than that, and stations dropped and
redialled them 5,568 times, which added to the witnesses' work. A restart is found by its knock and a
healed partition by a ping, so nothing needed the haste. A silent peer now keeps its connection for 30 s,
or for 4.8 s if more than a handshake's worth of messages waits for it. A node
also reads up to 1,024 packets, not 128, before it turns to a slow message. With four reaches founding on
one core for 60 s, dropped connections fell from 3,468 to 4. That ended the storm but not the overload:
neither run made a key, for [another reason](overload.md).

**A test that was bent.** Pinging and retransmitting for those 30 s cost more than the 400 bytes an epoch that a test
allowed a dead peer, and the limit was raised to fit. That was the wrong way round. Now a connection that has been
silent for 4.8 s goes dormant: it is kept, but only knocks are sent. Any packet from the peer wakes it, with no
handshake. The limit is 400 again, and a partition still heals within 1.2 s.
