# The worst epoch, in every reach at once

**The problem.** `scripts/campaign basin-worst` missed 34 epochs in one run at `6c5305c`, and passed the next on the
same commit. In that pass the 32 cores were 90% busy through the first two epochs. So I gave it fewer:

```sh
taskset -c 0-10 scripts/bench --reaches 16 --liars 14 --strategy worst --pick leaders --epochs 4 --warm-up 0
```

It did not merely run late. It **never recovered**: every core stayed full, and no later epoch was signed.

**The cause was not the one I suspected.** I had blamed [the opening](signing-attempts.md). But each station held
just one overdue permit, and gave 130 shares an epoch for it, for ever. Getting past 14 liars takes 15 rounds, and
while lying coordinators ask too, each round costs a signer 15 shares. The starved stations managed about ten rounds
before the hearing expired. A coordinator judged its signers only when the slot was settled, so the next hearing met
the same liars afresh. It now judges at every tick. `a_starved_reach_gets_past_its_liars_over_several_hearings` shows
that in the simulator: signed after 8 s, and without the change not in 40.

**Then the cost itself.** A signer cannot tell a greedy coordinator from an honest one among liars, so that epoch costs it
15 allowances, and signing is most of the machine's work.

| Change | Effect |
|---|---|
| The opening's shares count towards the 16 that a coordinator may have. Four shares rid it of three liars, so 16 still do | 19 shares each became 16 |
| A new reach's first epoch has the same coordinators as its second, and they remember the liars | one such epoch, where there were two |
| Points remember their encoding, and the generator uses the curve's table (`crates/threshold/src/suite.rs`) | a share: 613 to 456 µs |
| A coordinator's further requests wait until the mail is read | about 72 shares to 55, once the liars are known |
| A late hearing waits 2Δ for signers that it trusts, not Δ/2 | not measured alone |

**"16 still do" was first true only of a whole opening among 30.** A certificate revealed during the flood cut the opening
short, where one liar could have cost a signer three shares; and among 16 stations one liar could spoil all four attempts.
The honest coordinator then ran out, and the epoch was late on a timely network (`tests/allowances.rs`). Now an opening
that has begun is sent in full, and one that costs more than it gains is shortened. An allowance of 18 would do too, but
greedy coordinators would use it.

**The first change was wrong as I made it.** A second reader found that liars could cut an opening short with a late certificate, or spoil all of
a small reach's with one liar, and the honest coordinator then ran out (`tests/allowances.rs`). An opening is now trimmed to what it can afford,
and once begun is finished, at its own pace: sent all at once, it could hold up a relay of the slow agreement.

With 16 reaches, the busiest 2.5 s took 13.8 cores before and 10.8 after. Old and new alternately, 32 reaches on 26 slower
cores, the 160 epochs after each reach's first:

| | Missed or late | Afterwards |
|---|---|---|
| `e99e394` | 160, 160, 160 | 8 to 22 reaches had not signed even their first epoch |
| `d214c1b` | 111, 68, 42 | it recovered within the run |

So **that machine is still too small** for the worst epoch in all 32 reaches at once. A real station has a processor
to itself, and spends about 150 ms on that epoch.

**Not built.**

- *Sum the commitments with the curve library's own routine, and hash the request's bytes directly.* By the profile that would
  halve a share. It means writing FROST's second round ourselves. Fat LTO gave 4%.
- *Learn the liars from another coordinator's winning attempt.* A lying coordinator could then make the honest wait for its friends.
- *Turn late to coordinators that have lately used up an allowance.* It would save those 55 shares, but not the 236 of the first
  such epoch, and liars could use it to delay the one honest coordinator.
- *A few coordinators, drawn by lot.* Cheap nearly always, and late when all of them lie.
