# The simulator on the second design

**The problem.** The judge had to demand the second design's table and nothing less, of a protocol that had hardly run.

**Who is out.** A station's word counts for nothing towards being on time. It is out for two epochs after a fault of its own, and a share that it lacks is excused only by such a
fault, for a minute. A slow link may put either end out, so the judge tries every choice of witnesses, and demands a promise if any choice meets its conditions. Four
excuses went: stranded permits, silent witnesses, late stamps and late successors. Two things are still not demanded, and the guarantees name both: a key that faults left without 16
holders, and an epoch in which radios stall while a liar with a clean record spoils the signing.

**What it found.** Each has a test in `crates/adversary/tests`.

| Found by | What was wrong | The mend |
|---|---|---|
| A seed that never ended | Beyond the bound, a second reading was news each time that it came round | It is passed on to nobody |
| A seed | A crash between a page and its misses left those epochs `unknown` for ever | The page is written last |
| A seed | A share for an attempt from before a restart passed for a bad one, and an honest signer was blamed | Attempts are numbered by the clock |
| A seed | So did a share for a second permit, beyond the bound | Every call names its level |
| A seed | A willing swap erased the old sharing before the roster's date, so the newcomer's faults counted before it had a seat | K5: confirm only from the date |
| A script | Where an epoch took more than 2Δ to sign, no station ever posted scores | Its outcome wakes the scorer |
| A script | Stations asked each swamped witness for an outcome three times an epoch | A search that fails rests for a period |
| A script | Among 30 stations, answering 14 flooders filled each uplink, and a swap took over a minute | Each peer's ration is 16 KB/s, not 64 |

**Wrong guesses, both in the simulator.** It sent a bulk packet again on a timer while the first still queued at a radio, which no paced transport does, and two flooders then brought ten
stations down. And its cellular links gave a witness a station's 5 Mbit/s. Answering 14 flooders filled that, and a swap took over 30 s and a repair over a minute. A witness does need its wired link.

## A million epochs, and a claim that was too wide

The simulator had been sending two repairs behind each message, and the transport sends one. With that corrected, at `97b7bf6`, `basin-sim run --seconds 200` ran on 40 machines, six of them with `--stations 30`.
The 28 that finished ran 16,802 seeds and 1,247,908 epochs. The others, those six among them, were stopped in a long seed and had printed only their breaches. There were five in all. **Each has 30 stations, no witnesses, and radios.**

| `basin-sim replay` | Broken | Why |
|---|---|---|
| `1730013 --stations 30` | **Unique**, in fair weather | Liars showed one honest station a certificate in round 14. It passed 3 KB on to 29 peers, which takes 144 ms at 5 Mbit/s. Four honest stations had it 182 to 207 ms later, after the last round, and decided on the median |
| `1690012 --stations 30` | In range, by 100 m: the tolerance was off | At the tick, honest stations were sending precommits of 9 KB for a record, 410 ms of uplink each. Probably their reports and objections waited behind those |
| `1720005 --stations 30` | In range, by 269 mm, in fair weather | Not examined |
| `1700044 --stations 30` | On time, with four silent liars | Not examined |
| `1630295` | An epoch stays `unknown` after healing, on field links | Not examined |

The judge is right not to excuse these: the queue is the protocol's own, and liars fill it. A8 broadcasts each item by itself, so 14 liars can hand one station 28 reports
and two certificates in the last round but one, each under 14 signatures. That is 34 KB to pass on, 29 times. The first design's largest burst was 58 KB in all.

Not sending a chain to those who have signed it would halve that, and would probably make the first seed pass. It would also hide the hole from `late-reveal`, which releases one item and not 30. So nothing was added.
The claim is narrowed to wired links, and `basin init` warns. To win cellular links back, A8 among stations must agree on one value, and records must leave the urgent lane.
([That would not be enough](../speed/uplink-among-stations.md), and the other seeds are examined there.)
With witnesses none of this arises: they are wired, there are two rounds, and stations do not rely on A8 for safety.

Afterwards, with `--stations 30 --epochs 20`, there was no breach in 3,627 epochs of `--witnesses 0 --links uneven` (1 Gbit/s; the largest burst was 712 KB),
nor with `--witnesses 4` in 13,903 on `cellular` and 9,039 on `field`. All this was before the judge lost some excuses in `cd05494`, and seeds replay differently since. That judge has seen 74,838 epochs, without a breach.

**What is left.**

- At `d07a634`, `basin-sim replay 700032 --stations 30 --epochs 30` ends with a station that does not take part a minute after healing: among stations, on field links. Its disk was emptied during a swap. Its old shares came back in 3 s, so it probably lacks the newest. The cause is not known.
- A swap of one of 30 sends each witness about 3,000 small messages. At 15 ms for every one of them it did not end in 90 s.
- A busy core runs about 25 epochs a second, and most of that is cryptography.

## A second million, under the stricter judge

At `0ecfc54`, 24 runs of `basin-sim run --seconds 200` saw 1,173,625 epochs, and one more was stopped in a long seed. No reading was wrong. There were two breaches, both mended.

| `basin-sim replay` | Broken | Why | The mend |
|---|---|---|---|
| `4320563` | An epoch stayed `unknown` for good, and so pages stopped | One of its five witnesses lied and one was down. By the time that one was back, two more sets had followed, and the epoch's own witnesses were no longer each other's peers | B1: they stay peers until a page covers their epochs |
| `4720359` | An honest witness blamed honest dealers | Three witnesses lied and forked the log, so they had dealt in another plan | A dealing for another plan is not kept, and is no offence |

**A wrong guess.** I first read the former as a removed witness saying too soon that it was no longer needed. It could, for the 50 ms before its next upkeep, and no longer does. But that was not the cause.

**With those mends,** `94b3e48` ran 1,106,439 epochs of other seeds. No reading was wrong, and with witnesses nothing was broken. Without them, five seeds left an epoch `unknown` after healing, and do at `0ecfc54` too. **None is mended.**

- `8420250`, `8440083`, `8640297` and `8720517` are storms with swaps, among hoarders. In the first, the epoch was still open when its stations were swapped away. The others were not examined.
- In `8430418`, two liars of five and a partition settled both a level and `missed`. That is beyond the guarantees, and a station that holds the permit says `unknown`.
