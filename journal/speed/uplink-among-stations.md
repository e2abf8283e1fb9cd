# What `--witnesses 0` needs of a link

**The problem.** Among stations, safety rests on every honest message arriving within Δ, and liars can fill the uplink that it leaves by.
At 30 stations and 5 Mbit/s the simulator had [two readings signed](../testing/second-simulator.md). Is there a rule that makes such radios safe, or must the claim say what it needs?

**The decision.** No rule does at a fair cost. The claim now states its uplink, `n² (40 n + 2700)` bytes in Δ/2, and the two levers that had no bound at all are gone.

## The breaches

The last four were replayed at their own commits. I found no fault in them but full uplinks. For the two on field links that is read from the traffic and the late votes, and stalls will have added to it.

| Seed | Broken | What filled the uplink |
|---|---|---|
| 1730013 | Unique | One late chain |
| 1690012 | In range | Probably precommits of a record, at the tick |
| 1720005 | In range | Precommits of a record, 270 KB from each station, in the 290 ms before the tick. Honest reports took 200 to 500 ms, and a lying leader left them out |
| 1700044 | On time | The same, ahead of A8's first round. Its chains took about 500 ms, and the stations split 23 to 4 over five reports |
| 1630295 | An epoch stays `unknown` | Calls to sign hoarded permits, up to 17 MB an epoch in all, and proposals. Round after round, the prevotes came too late. The epoch was settled 24 s after healing, and not signed by 30 |
| 700032 | A station has no share | The same. One result was proposed for 40 s before it was settled, and only then could the station's plea be heard |

## The strongest attack

`cargo test -p basin-adversary --test attacks bursts -- --nocapture`. In the last moment of round 14, liars show one station all that it must pass on, and last a certificate.
Every quorum in it has 29 signatures, not 16. The rows are calculated, and the sum is measured.

| What 30 stations' liars can have one pass on | KB |
|---|--:|
| A8: two reports of each liar, and a certificate, each under 15 signatures | 950 |
| A6: that certificate again | 60 |
| C2: precommits for 16 missed epochs, which a lying leader has cut apart | 1,000 |
| The proofs of those misses | 920 |
| C2: a precommit for the longest record | 430 |
| A11: a new term | 60 |
| In all | 3,416 |

With 9 stations it is 235 KB, and with 4 it is 36. On the stated uplink all honest stations decide the same. On half of it they split.

Writing it found two levers without a bound, which work on a wire and with witnesses too:

- **Proofs of one term.** A newer proof of the same term was news, and was passed on and saved. A lying leader can draw two honest complaints in every epoch, keep them,
  and complete them all at once. Now only another term is news (A11).
- **Questions.** Ten bytes of an old position earned the term's proof in the urgent lane, up to 256 KB for each liar. Now every answer waits behind the epoch's messages (B2).

**A wrong guess.** I first gave the path the whole other half of Δ, and four stations split. The victim saves each of 17 locks and 16 proofs before it sends, at 2 ms each. The test's path takes Δ/4, and the guarantees name the disk.

## The options

A radio of 5 Mbit/s, 60 ms from its peers, clears 56 KB within Δ.

| Option | A8's burst, KB | The whole burst | Cost |
|---|--:|--:|---|
| As it is (kept) | 950 | 3,416 | |
| Send no chain to those who have signed it | 520 | 3,000 | 10 lines |
| And relay only each author's lowest report, once a round | 260 | 2,700 | A timer, and another model check |
| Agree on one value, as the first design did | 60 | 2,500 | About 100 lines; see below |
| And a record's hash in a precommit | 60 | 2,150 | About 40 more: a lock without its value bars others, but cannot be proposed again |
| And one run of misses in a round, and every quorum cut to 16 | 60 | about 230 | C3 changes for the default too |

**One value needs a proof that it is in range,** which anybody can check without the reports. The first design made one in three more steps: each station signed the bounds of its view, and 15 bounds
around a level were a warrant. Those bounds overlap only if they trim `k - 16`, so they need a second statistic beside the sound levels. And witnesses cannot use it, for their result must name every author that a station noted.
It would be a second agreement beside A8, not in its place.

**Even the last row is four times too much.** A certificate of 29 echoes is 60 KB by itself, and liars choose when a term, a record and a miss fall beside it. The first design's 58 KB was the most that its liars
tried, and not a bound. And among stations every liar can address every station: one radio can fill another's downlink, and no rule can stop it.

A record's hash would probably have saved three of the six seeds, and one value a fourth. Either would have hidden the hole from our liars, and left it open.

**Warn, do not refuse.** Nothing tells a station its link's rate but its operator, and `basin set` can change Δ under a running reach. So `basin init` prints the figure, and a station warns if it is told of less.
The simulator gives that uplink to reaches of more than ten stations on radios. Smaller ones keep their 5 Mbit/s, and `--uplink-kbit-s 5000` gives it to any.

## The seventh swap of the ordeal

`ordeal-no-witnesses` failed for a related reason. A station that states no rate was taken to have 4.5 Mbit/s, which the transport divides among its witnesses: 150 kbit/s for each of 30. A newcomer is a witness too, and must fetch
every entry and dealing. In the run that I kept it was not in the first sharing, and the second took 42 s more, and its confirmation another 24. Now such a station is taken to have the uplink that its reach needs.

| Seconds for each swap | 1 | 2 | 3 | 4 | 5 | 6 | 7 |
|---|--:|--:|--:|--:|--:|--:|--:|
| Before | 36 | 43 | 24 | 26 | 21 | 21 | **87** |
| After | 19 | 40 | 20 | 17 | 10 | 12 | 23 |

The simulator cannot show this, since it does not pace each link. At the old pace, and with the liar dead so that nothing was erased, it was worse: a newcomer that took over a period to fetch
one sharing pleaded for the next, and the swaps grew from 34 s to more than 180.

## The worst epoch

A lying leader forces the second view, and 14 liars with a clean record spoil an attempt each. Milliseconds to the signature, in `s2_without_witnesses_the_worst_epoch…`:

| | Hops of 55 to 75 ms, 5 Mbit/s | Of 75 ms, wired |
|---|--:|--:|
| Before | missed | |
| A8 begins at 5Δ, since stations hand nothing in; no permit is sent after a result | 4,977 to 4,981 | missed |
| And a late decide offers every witness a nonce (kept) | 4,774 to 4,789 | 4,799 |

The last row first read 3,400. The liars had decided in the first view, so only the honest offered, and the first attempt had no liar in it. They now wait too, and the test demands ten round trips.
