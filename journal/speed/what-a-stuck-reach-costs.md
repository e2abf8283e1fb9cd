# What a stuck reach costs

**The problem.** In [the hard scene](a-hundred-thousand-stations.md) half of the reaches have 14 `patient` liars. Three stations of every reach then lose power, and a witness dies.
A witness's packets nearly tripled and its CPU more than doubled, which tipped a group that was comfortable in calm into parking.

**The result.** Once the scene has settled, a witness sends 57% fewer packets, receives 40% fewer, and takes a third less CPU. That is still 1.6 times the CPU of the calm, and **the first three epochs after the cut are nearly as dear as before.**

## Where it went

A temporary log of one witness's messages showed that an honest reach's machine took no longer than in calm. The cost was in the **stuck** reaches, which hold a permit that 13 honest stations cannot sign.
These are a witness's messages for one epoch of such a reach, in one run of 30 reaches.

| Cause | Before | After |
|---|--:|--:|
| Calls. Each witness released the liars once a period, and each liar spoiled another attempt of 16 calls | 152 | 20 |
| Requests to stations for the unsigned epoch, on QUIC's stream. Each request of the relay began another pass | 59 | 11 |
| Late reports. A station forgot a saved entry, and took the next for its minute's first | 12 | 2 |
| Answers to other witnesses, each with the permit that the asker held | 8 | Not counted |

## The changes

1. **Turns at a long signing.** After a period only the witnesses on duty release the signers that owe a share. They call those first, as a probe, so an attempt costs three calls and no honest nonce.
   All witnesses still invite the absent, so stations that return are used as soon as before.
2. **A station remembers the highest level that the witnesses have saved in this minute,** and keeps no lower one.
3. **Only the epoch's leader searches in full.** A station answers a call with the reading if it has that. So the others ask only the witnesses, and only for the outcome.

Each row adds one change. Figures are the mean over the witnesses for one epoch of a reach, as the median of three runs with their range.

| Span | Build | CPU ms | Packets out | Packets in |
|---|---|--:|--:|--:|
| Calm | Before | 17.5 (16.6 to 17.7) | 94 (94 to 95) | 131 (119 to 131) |
| | All three | 17.5 (15.8 to 18.5) | 95 (92 to 98) | 119 (116 to 129) |
| Three epochs from the cut | Before | 34.6 (26.5 to 34.7) | 260 (236 to 268) | 314 (301 to 320) |
| | 1 | 32.3 (30.0 to 32.8) | 223 (220 to 227) | 298 (294 to 302) |
| | 1 and 2 | 31.7 (28.0 to 32.2) | 221 (221 to 222) | 296 (295 to 297) |
| | All three | 30.0 (26.8 to 30.2) | 205 (204 to 205) | 284 (282 to 285) |
| Three from the witness's death | Before | 41.7 (34.8 to 42.1) | 311 (308 to 311) | 263 (263 to 264) |
| | 1 | 32.2 (30.5 to 33.5) | 174 (169 to 178) | 193 (189 to 199) |
| | 1 and 2 | 33.1 (31.3 to 34.0) | 177 (172 to 181) | 195 (192 to 202) |
| | All three | 30.0 (29.6 to 32.1) | 146 (142 to 146) | 164 (161 to 166) |
| The next five | Before | 41.1 (40.6 to 41.4) | 287 (285 to 289) | 251 (250 to 252) |
| | 1 | 29.4 (28.5 to 32.0) | 153 (152 to 155) | 182 (180 to 184) |
| | 1 and 2 | 29.6 (28.5 to 30.9) | 149 (146 to 151) | 180 (174 to 180) |
| | All three | 27.5 (27.0 to 27.5) | 125 (121 to 126) | 152 (148 to 155) |

The second change saves a few packets, and no CPU that these runs can show. Syncs were 3.0 to 3.2 in calm and 3.5 to 3.7 at the end, in every build.

Each run had 16 reaches, eight of them with liars and two in flood, on loopback and tmpfs. It was `scripts/bench-overload` with ten processes of stations, altered to kill one of those and then `w1`.
The builds had no link-time optimisation, and took turns on two sets of three cores of a crowded virtual machine, so the packets are surer than the CPU.
In all twelve runs every epoch that was owed was on time, and no answer was wrong. Two small later changes are not in these builds: a wider choice of whom to probe, and the check of a late precommit.

A signing that ends within a period is unchanged. Among the worst liars, with a dead witness and bursts of loss, 1,200 simulated epochs had the same fingerprint before and after. A sweep of 313 random scenes with the final code broke no promise.

## Tried and not taken

| Option | Result | Verdict |
|---|---|---|
| Only the epoch's leader releases, and it calls all 16 | 159 packets out, against 231, in single runs of 60 reaches | A dead or lying leader would put a recovery off by an epoch. One of those on duty is honest and up, and probes save more |
| Release a signer ever more rarely | Not built | A coordinator cannot tell a liar from an honest station whose shares were lost |
| mimalloc 2.0.9, preloaded in two of five witnesses of 60 reaches | 2 to 4% less CPU in one run, and a tenth more memory | No. It was not tried at 1,000 reaches, where allocation weighs more |

**Wrong guesses:** that the echoes to all witnesses were the main cost, and that fewer late reports would save syncs.

## What is left

- **The epochs after the cut.** Honest reaches wait for their dead twice, so each station asks for the proposal, says that it has waited, and echoes. Meanwhile every witness runs each stuck reach's first round of attempts.
- **A stuck reach wakes its machine about 24 times an epoch,** against 8 in calm, and a wake costs 0.3 to 0.4 ms. Each step of a search is a wake, and each of a relay's requests for the unsigned epoch begins a search.
- **Its stations ask for the time in every epoch,** since the last epoch is settled as missed only after their reports. A witness signs a word for each.
- **The rest is flat.** In calm, checking signatures is 15% of a witness, sending 9%, receiving 7% and allocation about 10%.
