# Repairing packets, not messages

**The problem.** A station may spend 16 KB an epoch, in both directions and with headers, and a lost packet must not cost a
retransmission timeout. The first transport gave each message a stream and [two repairs](../first-design/one-trip.md), which made a report
2.5 times as dear. It also shared out [credit for the downlink](../first-design/downlinks.md) among 29 peers, any of which might lie.

**The choice.** A station now hears only four witnesses, and one late packet is no longer a fault. So:

- Each lane is one stream, and all that one event sends to a peer shares its packets.
- One repair follows each urgent burst on a path of 15 ms or more. It is made from packets that are already encrypted: a copy of a lone
  packet, or the XOR of up to seven. QUIC never learns of the loss, so nothing is sent twice and no message needs a number.
- A burst is cut into equal packets of about 420 bytes, because a repair is as long as the longest of them.
- Credit, rations and the model of the uplink are gone. The dialler names a rate for bulk messages, which is its link's
  divided by the number of witnesses. Both ends keep to that, and to a quarter of it while the round trip shows a queue.

`cargo test -p basin-transport within_16 -- --nocapture` plays 1,000 epochs of 21 messages, with 7.7 KB of payload each, on
links with round trips of 80 to 120 ms and 1% loss. The sizes are estimates of the protocol's.

| | Bytes an epoch | Messages later than Δ/2, of 21,000 |
|---|---|---|
| No repairs | 10,998 | 462 |
| One repair | 15,979 | 6 |

**A wrong guess.** I expected room to spare. The first run gave 16,319. Shorter rows, two bytes less of header and a few knocks
less brought it under, with no margin. A packet's headers take 66 bytes, and a station has about 50 packets an epoch, besides 20 knocks.

**The real protocol costs more.** `scripts/bench --links cellular --nat --reaches 1 --relays 1 --epochs 24` gave 18.7 KB an epoch (6.4 up,
12.3 down), and `field` 19.0, with every epoch on time. That was one run of each on a crowded machine, where a station waited about 100 ms an
epoch for a processor. On loopback, which gets no repairs, it is 10.3 KB.

**What is left.** The copies of what a station posts to the three witnesses that do not lead take 1.9 KB, and are the first thing to give
up: but only the protocol knows who leads. A loss that the repair does not mend holds up the later urgent messages on that link too, until QUIC has
mended it. Losses here are independent, and a fade of 10 ms takes a packet and its repair together.
