# A flooded basin

**The problem.** With 14 `flood` liars in each of 32 reaches, 402 of 845 epochs were late. Among `mixed` liars, six readings were
out of range. Nothing had failed in the protocol: the machine was full, so honest stations were late, and so out. Liars had caused that, which the guarantees forbid.

**How I knew.** `scripts/bench --reaches 8 --liars 14 --strategy flood`, with `perf`. Each witness spent 590 ms on each reach and epoch, and the liars as much
again in reading its answers. That is 30 cores for the whole basin. The flood itself is small. But a request of 1 KB for one post, named 32 times, drew
a quarter of a megabyte, and a witness gave each station 256 KB a second. The figure had been chosen for a witness's link, and not for 448 askers.

| Step, each on top of the last | Witness, ms a reach-epoch | Its wake-ups | A liar, ms an epoch |
|---|--:|--:|--:|
| Before | 589 | | 157 |
| A station's ration is 16 KB/s from each witness. A message costs at least 200 µs of its sender's budget, not 20. A socket for each reach | 267 | 770 | 83 |
| The ration is 16 KB/s from a quorum together. Whoever is over budget is served every 200 ms. Bulk answers share packets | 158 | 540 | 47 |

These are single runs on a virtual machine that lost 6 to 12 of its 32 cores to others meanwhile, so a healthy reach cost 70 ms there. What is left is one
wake-up for each packet that a liar sends, which no budget can refuse in advance.

**On a quiet machine the old code passed too.** `scripts/campaign --jobs 1 basin-flood basin-mixed`, alternately, three times each on 32 cores: `bca0611` and `25415af` passed all six.
The old used 4,924 to 5,585 s of processor, and the new 2,590 to 2,916. So the "32 idle cores" on which it had failed were not idle: their host had other work. The change buys slack, and the basin still needs about ten cores among such liars.

**A socket for each reach.** A witness had one socket, with a thread for each core to read it and wake the reach's thread. Those readers took
more time than the reaches did. Now the system sorts the packets by their first two bytes. A reach that is busy no longer acknowledges packets meanwhile, as a station never did.

**Not done.**

- *Charge a refused request too,* so that a flooder gets nothing at all. Our liar would look harmless, and one that kept just under its ration would cost as much as before.
- *A ration of 1 KB/s,* which 20 ms would need. A station that loses its disk every ten seconds needs about 3 KB/s of each witness, and must not starve.
- *Sleep 25 ms between turns once the epoch is signed.* It would halve the wake-ups under a flood, and slow every step of a ceremony.

## Pleas

`mixed` liars plead, and each plea cost a station 175 KB and a write to disk for every dealing, which its next report waited behind. A seat's wait doubles, but 14 seats
took turns, and had a ceremony every 3.6 s. (`basin-sim measure --links cellular --liars 14 --lie plead --epochs 14`: 266 KB an epoch.)

| In one ceremony | KB |
|---|--:|
| 29 dealings down, and its own up to four witnesses | 74 |
| The plan and the result | 17 |
| 200 offers, answers and acknowledgements, without their headers | 21 |

Three rules changed. Pleas are heard 10 s apart at least, since every plan serves every member. A station neither saves nor passes on another's dealing. Offers go
every Δ/3 at most, not every Δ/10. Waits that grow fourfold would halve the ceremonies in the long run, but an honest station's third plea of a day would then wait 160 s, where 60 are allowed.

**What the simulator hid.** It does not pace bulk, and so showed each dealing once. A real station takes half a second over 29 of them, and after 2Δ asked the other witnesses too.
It now gives the first 6Δ. `scripts/bench --links cellular --reaches 1 --relays 1 --epochs 14 --warm-up 0 --seed 1 --liars 14 --strategy plead` fell from 118 and 124 KB an epoch to 87,
and its slowest epoch from 2.2 s to 0.9.

## First epochs

The founding's result dates the first epoch, and a starved reach got its shares after that date. Two more ticks for everybody mended most of those runs
([second-campaign](../testing/second-campaign.md)), but a healthy founding is tested to sign within 15 s. So the slack is as long as the plan took, up to 10 s.

That does not stop a lying witness, as an independent check showed. It keeps a quorum of prevotes for the result to itself, and shows that lock 20 s later, after the date. The
test is `k4_a_founding_that_is_kept_back…`. The claim is narrowed: On time begins once the key is known. The mend would be a record of its own for `first_epoch`, after the result. It is not built.

## A price that was too high

`swap-under-flood` then failed. A blamed peer paid sixteen times the new least price, so six messages a period were all that it had, and `retire` took six flooders for out of touch. The least price is no longer multiplied.

## What it all gained

`bca0611` against `c3b31ee`, alternately, three runs each of `scripts/bench --links … --reaches 2 --relays 1 --epochs 60 --warm-up 0`, eight at a time on four cores each. Ranges are over the runs.

| Links, liars | Missed of 360 | p99 ms | Station KB | Witness ms a reach |
|---|--:|--:|--:|--:|
| `cellular`, none | 0 → 0 | 685–726 → 662–679 | 15.7–16.2 → 15.2 | 40–47 → 33–36 |
| `cellular`, `silent` | 0 → 0 | 950–1,815 → 1,110–1,819 | 14.9–15.7 → 15.3–15.9 | 35–42 → 32–35 |
| `cellular`, `flood` | 0 → 0 | 1,128–1,864 → 865–1,150 | 16.1–19.0 → 15.7–16.7 | 383–433 → 155–165 |
| `cellular`, `mixed` | 0 → 0 | 1,639–2,105 → 1,484–2,144 | 48–61 → 34–40 | 140–179 → 92–96 |
| `field`, none | 0 → 0 | 696–729 → 686–735 | 18.4 → 17.2–17.5 | 50–59 → 43–46 |
| `field`, `silent` | 2 → 0 | 3,503–4,683 → 2,729–3,786 | 22–25 → 21–22 | 45–54 → 40–45 |
| `field`, `mixed` | 0 → 0 | 2,584–3,124 → 2,682–3,626 | 50–64 → 41–46 | 156–190 → 97–112 |

**What may have got worse.** Among `silent` liars on `cellular`, every new run had an epoch of 1.8 s, which is the second view, and only one old run did. The likely cause is the repeat of a certificate
at 4Δ, which now comes too late for a station that lost the leader's. The slowest `field` epochs among `mixed` liars rose too, from 3.0–3.3 s to 3.5–4.7 s. Neither is traced, and the samples are small.
