# Congestion collapse on a witness's link

## The problem

With 1,000 reaches on 25 machines, each witness's link carried about 100 packets a second a reach. After five minutes 7,200 of 33,000 peers were connected, 450 to 830 connections a second were made and lost, and 28% of sends were dropped.
Nothing in the transport slowed down on loss: QUIC had no window, retries stopped backing off at 640 ms, and a connection that was given up became two knocks a second.

## The floor

UDP packets in and out of one witness, for one reach and epoch. Real processes on loopback, so without repairs; one run of four epochs each.

| | Four witnesses | Three |
|---|--:|--:|
| Healthy | 100, 97 | 105, 124 |
| 14 `patient` liars | 188, 140 | 229, 184 |

That is a third of such a link on average. But a healthy epoch's packets all follow the tick, and take it a second.

## What was tried

**Simulated** (`crates/transport/tests/congestion.rs`): 600 stations return at once to one witness, behind a queue of 300 ms. An exchange needs 18 packets a second a reach. One run each.
In the first column a fault of the test kept 30 stations out, and in the first two all nodes' timers were in step.

| Packets a second a reach | Before | Retries, crowd and knocks | And the gap in bulk |
|---|--:|--:|--:|
| 100: knocks in the first epoch | 4,064 | 800 | 739 |
| 50: served in the second epoch | 417 | 539 | 500 |
| 30: served in the twelfth | 464 | 376 | 323 |
| 20: served in the twelfth | 295 | 230 | 190 |

So the transport alone did not collapse at 100, which was the first wrong guess. At 40 the crowd is served within six epochs. **At 30 and below it is not, and fewer are served than before**, probably because connections that are kept share a link that is too narrow for all.

The fall in knocks is that of the 600 ms knock, which the test switches as a station would. Spreading the dials gains less by itself: at 40, the third epoch serves 452 to 466 (three runs) against 362 and 382 without. At 100 it gains nothing, and the second epoch serves 588 to 596 against 600.

**Real processes:** two reaches found at once, with 200 packets a second each way at each witness and a queue of 300 ms. Packets for one witness and reach in the first 60 s, one run each:

| | Before | Retries, crowd and knocks | And the gap in bulk |
|---|--:|--:|--:|
| Knocks in | 962 | 168 | 127 |
| QUIC out | 7,551 | 11,442 | 4,425 |
| Sealed in | 7,939 | 8,877 | 7,367 |
| Dropped, at all witnesses | 115,813 | 162,408 | 71,529 |

Keeping connections made matters worse until bulk slowed down too. **None of the three finished its benchmark in 170 s.** Counting messages showed two loads that are not the transport's:

- A witness sent 5,243 posts of 2,185 bytes on average, where its part of two foundings is about 450. A station asks each witness again every 12Δ while the copy is still on its way. Few foundings at once (L4) give each more of the link.
- Each station asked each witness for the present 1.7 times an epoch, as it does for a client that polls it.

Doubling a station's wait before it asks the same witness again showed no gain (6,325 QUIC packets out, 106,238 dropped, one run), and was not kept.

On `field` behind NAT, among 14 `patient` liars, 24 of 24 epochs were on time with these rules and that doubling.

## Choices

- A witness that invites only so many would let liars hold every place. So a crowded one asks for a bounded wait, and refuses nobody.
- Backing off on silence alone would slow the return from every partition. So knocks slow down only on a witness's word, or where the other witnesses answer.
- Repairs do not back off. They are what saves an epoch on a lossy radio, and the cost of dropping them was not measured. A path that was timed in a queue now loses them once its datagrams show it to be short.

No test was replaced, and no judge changed.
