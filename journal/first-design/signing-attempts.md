# One signing attempt at a time, or several?

**The problem.** Each liar can spoil one signing attempt, so 14 of them cost 14 round trips. After a
slow agreement only 1.96 s are left, and a cellular round trip is up to 120 ms.

**The measure.** `cargo test -p basin-adversary --test worst_epoch -- --ignored --nocapture`: twelve
seeds on simulated cellular links. The liars are the next 14 leaders and have a clean record; the
leader proposes nothing, lying coordinators do nothing, and one liar spoils each attempt. The time is
until an honest station has the signature. A relay has it one hop later.

| Option | Best | Median | Worst |
|---|---|---|---|
| One at a time | 4,829 | 4,966 | 4,997 |
| Up to four a round, each leaving some signers out (commit `7702f8a`, removed in the next) | 4,676 | 4,951 | 4,982 |
| One at a time; the failed leader gets a strike; the flood's last wait is Δ/4, not Δ/2 | 4,787 | 4,923 | 4,981 |
| The same, and every attempt waits up to Δ/2 for a signer with a better record | 4,571 | 4,765 | 4,869 |
| The same, with shares checked as they come, and no permit sent to signers about to get it anyway | 4,779 | 4,824 | 4,862 |
| The same, and no wait before the second attempt in an epoch that is already slow | 4,614 | 4,721 | 4,793 |

**Several at once gain nothing here.** On paper they halve the rounds, since spoiling a round takes
two liars. But a request lists 16 commitments, and 15 copies fill the coordinator's uplink for 28 ms.
Three attempts take 84 ms more to send than one, which is most of the round trip that they save, and
when few spare signers are left it takes 9 and then 17 attempts to leave everybody out once. They also
quadruple every signer's nonces. So one at a time stays.

**Wrong guesses.**

- A strike alone changed little. An attempt starts the moment 16 signers are free, and liars answer
  first, so the suspect was always among them. It helps only if the coordinator waits a moment.
- I checked shares only when an attempt was complete, to save their cost. A liar whose bad share lay
  in an unfinished attempt then counted as free, and spoiled the next as well. The `worst` liars made
  three to six epochs in a row late that way. From the second attempt on, each share is now checked
  as it comes.
- I first turned to more coordinators after 2Δ. On cellular links an honest one needs about that
  long. It is 3Δ.

**What makes the usual case quick** is memory. A coordinator prefers signers that have not spoiled its
attempts, and a good leader stays, so stalling costs one slow epoch and not every epoch.

**How long to keep several coordinators.** After one slow signature, signers turn to several at once for
256 epochs. An honest leader is slow only once, so I tried two epochs the first time (commit `6561005`,
removed in the next). On simulated cellular links, with 14 `stall-signing` liars, over four seeds of 80 epochs:

| | p50 ms | p99 ms | KB a station-epoch |
|---|---|---|---|
| 256 epochs at once (kept) | 438 | 826 | 94 |
| Two at first, 256 the second time | 469 | 898 | 52 |

The wait comes before the bytes, and the quickest of several coordinators beats one.

## Using the flood's idle time

I took the simulator's 200 ms to spare for a margin. On separate machines the worst epoch came within 50 ms
of the deadline on one day and passed it by 100 ms on another, and with hops of up to Δ/2 it was late in the
simulator too. The links are idle for two seconds before it, so signers now enlist early with four nonces.

| Simulated, median ms | Hops of 40 to 60 ms | 55 to 75 ms |
|---|--:|--:|
| One attempt at a time | 4,744 | 5,198 |
| *Slates:* each of the last rounds' lists is sent a round ahead, and the request is a bitmap | 4,605 | 5,075 |
| An *opening:* seven attempts sent during the flood, which take three liars to spoil (kept) | 4,551 | 4,931 |
| Both (commit `ec3a33c`, removed in `2f43cbe`) | 4,445 | 4,813 |

**Slates lost on real links,** though they win above. They need two nonces out at a time, so each greedy
coordinator kept several requests going, and 14 of them fill a signer's downlink, which the simulator does
not model. With both, the worst epoch on separate machines took 4,963 to 5,081 ms, against 4,958 with
neither. Spare nonces are now used once and not replaced.

**The opening gains less than on paper.** It saves the two quickest rounds, and signers first owe every
coordinator four shares. With real processes and `worst` liars:

| The slowest epochs of a new reach, ms | Before | With the opening |
|---|---|---|
| Separate machines, the same evening | 4,958, 4,973, 4,982 | 4,776, 4,800, 4,824, 4,903 |
| One machine behind the cellular proxy, alternately: the second epoch | 4,694 to 4,869 | 4,536 to 4,744 |
| The same: the first epoch, where it was signed and liars spoiled it | 4,773 to 4,889 | 4,815 to 4,883 |
| Separate machines: a slow epoch once the liars are known | 3,342 to 3,354 | 3,361 to 3,385, and twice over 3,500 |

So it costs every slow epoch among greedy coordinators about 30 ms, and a third more processor time in those
runs, to give the worst one 150 ms of slack. An epoch that is late counts before one that is slow, so it stays.
Two earlier runs on separate machines showed no gain (4,941 and 4,987). Their liars asked for each fresh nonce four
times, an accident of the change, and by arithmetic those 185 KB take a downlink 300 ms. They now ask once, as they did
before. But a liar can always send junk: **against liars who fill downlinks, this epoch has no slack.**

I weighed that on one reach. With `worst` liars in all 32 on one machine, the extra shares helped to tip it
over, and showed [a worse fault](greedy-coordinators.md).

**More wrong guesses.** I first sent the opening as bulk, where a ceremony's traffic could hold it up
past the deadline. And the first epoch of a new reach turned out to be *missed* among these liars, in every
run on separate machines: they stalled the key's own signature past the tick. Founders now start on the
strength of the election, as later generations did.

**What would really end it** is a request that does not grow with the signers. In FROST3, the variant in the
ROAST paper, the coordinator sends the sum of the commitments: 70 bytes for 1,050. Several attempts a round
would then be cheap, and eight rounds would do. I did not build it. No library has it for Ed25519, RFC 9591
advises against its nearest relative, and we would be writing the signature scheme ourselves.

Also considered and not built:

- Start the flood half a Δ sooner. That takes the slack from every epoch with liars, to help one.
- Run 14 rounds, not counting the failed leader's signature. In an epoch in which the term changes,
  honest stations would disagree on whose signature that is.
- Let honest coordinators tell each other who withheld, and pick signers with no dispute between them.
  On paper that is seven or eight rounds, but each must wait for the slowest signer, and all 30 must
  coordinate, which doubles the work of the processors that made the real runs late.
