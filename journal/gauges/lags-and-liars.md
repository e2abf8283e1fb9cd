# Holding a lag to a law, and allowing for the worst pair

**The problem.** [Comparing gauges in pairs](scoring-gauges.md) left three faults.

- The test of a drift on a rise of 100 mm a minute at a lag of 30 epochs had failed, and was narrowed (commit ae52244). A lag
  could be anything under an envelope, so one that held for 20 minutes and then slid passed for a wave that speeds up.
- Liars got sound gauges flagged. They stand far from everybody, so "far from 15" becomes "far from any one", and
  the worst sound pair decides. Two gauges that wander by ±30 mm change by 120, and the limit was 100.
- Among 14 silent liars the opposite held: a drifter needed only one neighbour to hide behind.

**Now.**

- A lag follows a power of the depth (`lag.rs`). Its values at the lowest and the highest level are searched by halving,
  and a set is dropped only if all of it misfits. The narrowed test is back as it was, beside its replacement.
- How much a wave may speed up is reckoned from low water, one number for each gauge.
- The rules that count heads allow 120 mm, and 100 more for a fading crest. The limit of 100 stays for a gauge that is
  far from *all* others, which liars' reports cannot bring about (`jury.rs`).
- A gauge outside a camp of 15 is off even when few are heard.

**Measured** with `examples/gauges`, both designs in the same benchmark, seed 2000. We tuned on Comfort, Onion Creek, Brays
Bayou and invented floods 1 to 6, and looked at Kerrville and Bergheim when choosing the rules. The benchmark now warms up
for three hours, not one, which shifts the old figures a little. Drifts flagged in 30 minutes, before → after:

| River | Trials | No liars | 14 silent | 14 dragging | Just started, no liars |
|---|---|---|---|---|---|
| Five floods | 773 | 768 → 769 | 763 → 767 | 770 → 769 | 764 → 765 |
| Their steepest hours | 480 | 400 → 431 | 304 → 435 | 471 → 454 | 353 → 370 |
| Invented flash floods | 440 | 306 → 357 | 227 → 379 | 404 → 394 | 273 → 249 |
| Synthetic | 900 | 899 → 899 | 894 → 897 | 900 → 897 | 811 → 787 |

So it lost some where liars drag and where stations have just started. That is the price of the wider limit, which bought this:

| Five floods, among dragging or isolating liars | Before | After |
|---|---|---|
| Fading by 1%: false flags on scorecards | 133 | 0 |
| Fading by 1%: drift trials with a sound gauge flagged, of 3,092 | 28 | 0 |
| Wandering, seed 1000: the same | 3 | 0 |

The readings' errors with and without weights are unchanged. Scoring takes 1.7 ms in still water (3.1 before) and 5.2 in a flood
(5.2), once in six minutes, on a busy machine. Liars who hover at the limit made it 12 ms at the median and 37 at most (13).

**What lost.** Figures are of 240 trials on the steepest hours that we tuned on, or of 132 on invented floods, without liars.

- *The law alone, with whole epochs and the wider limit:* 214 of 240, against 218 before, and both steep tests failed.
  Rounding a lag outwards costs 22 mm an epoch on the steepest rise. So lags between the ends are kept in sixteenths.
- *Searching to a quarter of an epoch* gained one trial.
- *One speed for the whole reach,* fitted jointly. Forbidding any quickening bounds its gain, at 224 against 221. Not built.
- *Ninety minutes of memory:* 106 of 132, against 88. But gauges would have to keep within the limit for twice as long.
  Remembering only low water, with Manning's law exactly, gave 110.
- *A tenfold budget for the search* changed nothing.
- *Comparing every pair in full* took 26 ms in a flood. Now steady lags go first, and gauges with a camp are let be.

**The margin is thin.** The restored test and `a_wave_may_speed_up_as_it_rises` are nearly the same river. Before low water
was added, both passed for limits from 85 to 100 mm, and only once the lag at the bottom could be a tenth over the crossing.

**Wrong guesses.**

- We took the allowance for quickening to be the main cause of late flags. On the tuning floods it was the choice of the lag
  itself: when a rise steepens, a wrong lag soaks up half of a drift. [That cannot be helped](../../docs/reputation.md#what-no-scorecard-can-do).
- Our first test of silent liars had the flood reach the last gauge six minutes into its drift, and failed. A separate
  fit by Manning's law left that drifter within 50 mm of two gauges upstream and 120 of its second neighbour, as a sound gauge
  may be. The test now uses a steady rise, and fails without the second rule.
  That makes the new test the easier one. A second reader rebuilt the first river: of six drifts four are not flagged in the
  half hour, three of them not even without liars, and all are three spans later. It is now a test too, with that later limit.
