# Bug 460: after a cut of 15 s, a witness's link stayed full

**Found by** an independent test of epochs and load, on real processes.

**How it showed.** Four reaches shared links of 100 packets a second a reach, of which calm epochs take 20. After the stations had been cut off for 15 s, at most 2 of 80 epochs were on time.

**Cause.** A reach with an unsigned permit sent each witness's stations about 1,000 packets an epoch, where the link carries 500. A count of messages showed four loads:

1. Every witness sent the whole permit with every call, 45 times an epoch.
2. Every node asked its peers for the epoch's outcome once a period, and each answered with the permit that the asker held already.
3. The handshakes of a returning crowd stand in a queue, so the witness took each path for a radio's. QUIC's later samples include the delay of its acknowledgements, and a witness's datagrams leave in bursts, so that never changed. Repairs and doubled probes then at least doubled the packets.
4. Between witnesses, bids rose from 8 to 140 an epoch, though C6 barred every prevote.

**Fix.** A past epoch's whole permit goes only to a station that has not shown that it holds the proposal, from the witnesses on duty, once a period each (S1). A node that holds the permit says so when it asks (H1). A barred witness that has chosen puts off its further bids (A4).
A connection takes over the nearness of the one before for a minute, and one quick round trip at either end makes a path near. A connection whose packets stand in a queue sends no repairs for what it resends. A message is queued once for an absent peer, and a long one is not sent anew while it is unacknowledged (L5).

| Changes, one run each | On time, of four reaches, in the epochs after the cut |
|---|---|
| None | 2 of 80 |
| Those of the protocol | 1 of 48. Permits were signed, but late |
| Also no repeats, and nearness from either end | 8 of 48, rising. Nearly every sample was spoiled by a resend |
| Also the memory of nearness, and no repairs in a queue | 0, 2, and then all |

Dropping repairs whenever a reach is stalled was weighed and not tried: on lossy radios among liars, that could keep a reach stalled.

These changes shifted `k2_pleading_liars_make_no_epoch_late_on_shared_processors`, which then had two late epochs. Two attempts to leave that run as it was failed: a question as long as a fetch, and whole answers between witnesses.
A trace showed the cause: plans of 7 KB were proposed while the open epoch still lacked its permit. A plan for a plea, and its result, now wait for that (B4). To hold them back only from 6Δ after the tick left three late epochs. That run is near the processor's limit, and only its one seed was tried.

**Tests.** `adversary/tests/stuck_reach.rs`, and `transport/tests/simulated/queues.rs`.

**Cost.** One message and one flag in wire format 11. A station that lacks an old permit may wait a period for it.
