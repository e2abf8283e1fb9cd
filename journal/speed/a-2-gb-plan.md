# A 2 GB plan

**The problem.** A healthy station's radio carries about 16 KB an epoch, which is 8 GB a month. A 2 GB plan allows 4 KB.

**Where it goes.** By the messages' sizes, 6.5 KB is content: the proposal 2.1, the certificate 1.9, the request to sign 0.8 on average, and the station's own
posts to four witnesses 1.4. The rest is headers of 62 bytes, copies and repairs, acknowledgements and knocks.

**Tried,** in the commit "Try half-aggregated certificates, and doing without copies, repairs and knocks", which the next removes. Each is one run of
`BASIN_THRIFT=… scripts/bench --links cellular --reaches 2 --relays 1 --epochs 50 --warm-up 1 --seed 1`. All five shared a busy machine, whose proxy lagged by 34 ms at p99, so every wait is about 200 ms too long.

| `BASIN_THRIFT` | Without | Bytes an epoch | p50 ms | p99 ms | Station CPU ms |
|---|---|--:|--:|--:|--:|
| | | 16,687 | 712 | 940 | 13.4 |
| `fold` | Half of each echo in a certificate | 15,492 | 706 | 955 | 13.4 |
| `knocks` | Nine knocks in ten | 15,964 | 705 | 930 | 13.0 |
| `copies` | The second copy of a lone packet | 13,795 | 738 | 1,125 | 12.9 |
| `fold,repairs,knocks` | All of those, and every repair | 12,154 | 811 | 1,232 | 12.9 |

**None is kept.**

- *Copies and repairs* buy the slowest epochs, which come before bytes. A packet that must be sent again also puts its station out.
- *Knocks* are how a station finds within a second that its address has changed or a witness has restarted.
- *Half-aggregation* costs no time, and saves 7%. But no kept library has it, so it would be 60 lines of our own cryptography under Unique.
- *BLS* was not built. It would save 2.5 KB where half-aggregation saves 1.2, for a second key in every roster and a pairing check at every station.
- *A list only for whoever lacks it* is the rule already (B3). Every station must see the reports and the certificate, or it would be believing a witness.

So 4 KB is out of reach at a period of 5 s: the content alone is more. A station on a 2 GB plan needs a period of 20 s.

**One small gain is kept.** A witness that does not lead used to tell every station, Δ after it had a certificate, that it held one. It now waits until 4Δ, by when a healthy epoch is signed and it need say nothing.

## Hedged attempts, weighed again

This is arithmetic, and was not built. Fourteen liars with a clean record cost 15 round trips once, which makes that epoch take 2.0 s. With eight attempts at a time, each leaving
other signers out, spoiling a round takes two liars, and there would be 9 rounds. The coordinator's wire could carry that, as a station's radio [could not](../first-design/signing-attempts.md).
But each round would take about 140 ms and not 105: 13 for a signer's downlink, 4 for its shares, and 20 for the coordinator to find the bad ones. That gains 0.3 s in one epoch of a
leader's life, for eight nonces a signer and a covering design.
