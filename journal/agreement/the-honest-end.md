# Finding the honest end

The quarter is gone: it let a minority of lies win ([bug 8](../bugs/agreement/bug-08-minority-of-lies.md)).

**The problem.** When two honest reports are late, 14 lies stand against 14 truths, and one end of the sound range is a lie. On `field` links that is up to one epoch in ten.
Weights find the other end, but not against sleepers, who lie only in such epochs and are never flagged.

`basin-sim measure --links field --liars 14 --sleepers --liar-error-mm -450`, 800 epochs:

| The choice among sound levels | Out of range |
|---|--:|
| The weighted median | 12, by up to 418 mm |
| The same, but the half of the reports furthest from where the last two readings point count a quarter (with `--rising`; sleepers lied in 72 epochs) | 0 |

**Why not simply the nearest level.** Flagged gauges that report the expected level would then win, where weights alone had beaten them. A quarter is the
gentlest factor with which 8 honest reports, the fewest that trimming leaves one of, outweigh 14.

**What it cannot do.** Sleepers who report the expected level win whenever the river does something else, and so do those who lie up to twice as far off as the forecast.
They can also spoil the forecast: by choosing the two ends of the honest range in turn, or by a reading that is out of range already. So among several short epochs in a row, only the tolerance bounds them.

**A lying leader** could still pick the other end. It did in `ordeal-mixed`, beside two dead honest stations: three readings 500 mm off, which the guarantees allow and
that scenario's audit does not. Two of us judged the audit wrong, since no rule can tell 14 truths from 14 lies. That is so, but the leader need not have the choice.
A station now works the choice out too, and with fewer than 29 reports echoes no other level (A3). One that differs from an honest leader, because it lacks the last reading, costs the first view and no more.
At first that did not help: the liars caused two misses, which left nothing to expect. The expectation now looks back over twelve epochs.
Liars can wait that out. And the last rise is multiplied by the epochs since, so a rise that they have chosen within the honest range counts up to twelve times.

**The second view** uses the expectation too, since liars can withhold their votes to get there. It uses no weights: a page may settle at any moment, and witnesses that differ lose the epoch.
They could differ on the expectation too, when it was fixed as the epoch opened: a liar's early report opens it at one witness just before the last reading comes. So it is read when the result is made, over 8Δ later.
That leaves the epoch after one that was signed as late as that: a lying witness can still show the signature to one witness only, in the last Δ/2 before the result.
Among stations it uses neither, for there a difference could give two readings.

**A hostile review** found that a witness read the expectation as the epoch opened, so one that got the last reading a moment later signed another result. It now reads it as it makes the result.
It also showed the limits. Lies within twice the forecast's error win. Liars can choose a rise within the honest range and have it multiplied over a run of misses, or wait out twelve. So none of this is promised.
