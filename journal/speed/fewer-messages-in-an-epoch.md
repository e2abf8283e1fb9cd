# Fewer messages in an epoch

## The problem

The state machine was only 29% of a witness's CPU among `patient` liars, and its profile was flat. The rest is the price of packets and turns, so only fewer messages could help much.
A healthy station used 4.7 KB an epoch on `cellular` without a page, and a 2 GB plan allows 3.8 with pages.

These are the messages that one of five witnesses receives in an epoch on `cellular`, counted in the simulator from the fifteenth epoch on. A message on a repaired lane takes two packets or more, and most are acknowledged too.

| Kind | Healthy, before | After | Among 14 `patient` liars, before | After |
|---|--:|--:|--:|--:|
| Reports and positions | 64 | 64 | 64 | 64 |
| Echoes | 30† | 6.4 | 30† | 12 |
| Bids and their relays | 16† | 4 | 16† | 4 |
| Reports that a witness passes on | 0.4 | 0.4 | 52 | about 4† |
| Views, prevotes and precommits, its own included | 14 | 14 | 14 | 14 |
| Shares and signatures | 6.4 | 6.4 | 9.6 | 9.6 |

The figures marked † follow from the rules, and were not counted.

## What each change gains

Bytes are from `basin-sim measure --links cellular --epochs 72`, with headers. The simulator gives each message its own packets, so it counts more than real processes send.

| Change | Gain |
|---|---|
| Promises, with the proposal and its permit in one message (A1, A6, A8) | A healthy station goes from 5,749 to 5,016 bytes, and from 19.2 to 15.4 messages. Among `patient` liars it goes from 8,251 to 7,456 |
| Equal bids are not relayed (A4) | A witness sends 12 messages and makes four signatures fewer. With the promises, its bytes go from 119 to 89 KB |
| Late reports are passed on in batches after the proposal (A1) | Among `patient` liars a witness goes from 126 to 102 KB, of which the next row is about 3 |
| Unanimous precommits stand for the prevotes (A5), and a signature that answers an echo is not repaired | A healthy station goes from 5,016 to 4,653 bytes, and checks four signatures fewer, which were 3% of its CPU |
| A witness checks no vote of its own, sorts no clocks for a position, and lists no dealers after each event | About 2% of a witness's CPU, by the profile |

On real processes (`scripts/bench --reaches 1 --relays 1 --links cellular --warm-up 6 --epochs 20`, which covers no page) a healthy station went from 4,915 and 5,003 bytes to 4,365 and 3,917, and a witness from 110 and 112 KB to 84 and 81.
The later build also has the pool's and the transport's changes. The machine was so overloaded that CPU times say nothing, and that many proposals came after their promised times. One run of 72 epochs, with a page, took 5,000 bytes.
**So the target of 3.8 KB is not met.** The proposal with its repair is about 1.9 KB, the five reports with their acknowledgements 1.2, and a page about 0.3.

## Why a promise

An echo has two jobs. It begins the station's wait, which a unanimous permit makes needless. It also tells each witness that the station holds the proposal.
Uniqueness beside three or four lying witnesses needs the honest one only until 3Δ after the signing, so by then it must know that, or have told the station itself.

| Option | Result |
|---|---|
| Drop the echoes, and have every witness send the signature | As many packets in the other direction, with their acknowledgements |
| Drop the echoes, and let a station ask at the last call | The honest witness is needed for up to 1.4 s longer, which weakens a guarantee |
| A station asks at a fixed 2½Δ after the tick | That keeps the guarantee, but on `cellular` the proposal comes at about that time, so many healthy epochs would ask |
| Only signers get the precommits, and the rest wait for the signature | It saves 150 bytes, but every slow signing then costs all the echoes, and liars choose those |
| **The station names its own time, and all stations get the precommits** | Chosen. A witness for which that time is too late sends the signature |

Only the last was built. `crates/protocol/tests/unanimous_model.rs` has the promise, and finds two readings if a station does not ask, or if a witness trusts a time that is too late.
A third condition, that an echo ends the promise, turned out not to be needed for uniqueness, since the answer to the echo warns the station.

## What it costs

These are single runs of 240 epochs from seed 1000, with the rows of `scripts/bench-on-time`. No epoch was late. The later build also prices waits differently, so its changes among liars are not all due to this entry.

| Row | p50, p90 and p99 ms before | After | Station KB before | After | Witness KB before | After |
|---|---|---|--:|--:|--:|--:|
| Healthy, `field` | 329, 404, 1,420 | 324, 409, 1,420 | 7.3 | 6.2 | 128 | 97 |
| `patient`, `cellular` | 549, 688, 2,627 | 553, 701, 2,419 | 7.5 | 6.4 | 142 | 99 |
| `worst` | 495, 2,150, 3,809 | 475, 2,142, 3,809 | 9.9 | 9.5 | 145 | 118 |
| `lying-witness` | 631, 2,280, 3,850 | 617, 2,282, 3,850 | 10.4 | 10.3 | 152 | 129 |
| `last-witness` | 737, 2,479, 3,850 | 731, 2,477, 3,850 | 11.0 | 11.2 | 154 | 130 |
| `bursts` | 541, 1,486, 3,184 | 650, 1,662, 3,080 | 8.9 | 10.0 | 161 | 122 |
| `mixed`, `cellular`, 120 epochs | 467, 1,018, 2,275 | 469, 1,035, 2,274 | 11.9 | 11.2 | 815 | 793 |
| `plead`, `cellular` | 460, 465, 509 | 463, 470, 560 | 13.0 | 14.0 | 241 | 246 |

`bursts` was run again, for 600 epochs from seed 3000. Its p90 was 1,624 ms before, and 1,601 with only the promises and the kept relays. On the later build it was 1,791, and one reach's third epoch was late. That build's changes were not separated.
So few epochs cannot show a rate of late ones.

- A proposal that waits for the last precommit has one hop less in which to recover from a loss, and a witness that withholds that precommit costs a coordinator Δ/2 once. Neither happens after the last call.
- A station whose proposal is late pays for its question, and then for the echoes too. On `cellular` that was about 3 epochs in 100.

## A tie that a test found

The changes moved the simulator's random stream, and `s7_the_worst_liars_cost_no_more_than_silent_ones_after_three_epochs` failed. None of them was active in the late epoch.
One liar had not yet been tried, so its record was as clean as the honest stations', and it won the tie by its seat at every coordinator. A coordinator now breaks ties in favour of the signers of its last signature (S7).
That also mended the scenes after one and two epochs of lies, of which one was a known issue. Liars that have signed honestly until then are last winners themselves, so it cannot help against them. No test shows them costing an epoch: about 170 variants of that scene, with other seeds and with the lies begun up to three epochs earlier, were all on time. Its effect on the rate of late epochs has not been measured.

## Not built

- **Reports without acknowledgements** would save 30 packets of a witness. But a lost report is a lost promise, for which the witness sends 1.9 KB, so a station would gain under 100 bytes.
- **Signers' proposals without a repair** would save 350 bytes. At 1% loss, over a quarter of the epochs would then wait for a resent packet.
- **Nonces only for the witnesses on duty, among liars too,** would save 390 bytes there. The other witnesses would need a round trip more in just those epochs that are nearly late.
- **A precommit without its reports,** for witnesses that have prevoted the level, would save four packets on a wired link. A witness that has restarted could not lock on it.
- **The health report only on demand.** It was under 0.4% of a witness's profile.
