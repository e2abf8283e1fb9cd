# Bug 2480: the scenario `four-witnesses-outnumbered` failed by chance

**Found by** a full run of CI. The test was wrong, and the product kept its promise.

**How it showed.** The scene splits the 16 honest stations in half, beside 14 liars and a lying witness. `w2` and `w4` make a quorum with the liar, and `w3` is alone on the other side.
A level could leave the honest range only if an honest witness held more lies than honest reports. Reruns, many at once on one machine:

| Program | Runs | Failed | How |
|---|--:|--:|---|
| `b1f71a11` | 10 | 3 | Lies never outnumbered, once. A level was out of range in the epoch after the split, twice |
| `a3991b1e` | 10 | 1 | A level was out of range, and no honest witness held more lies |

## The causes

We asked each honest witness for its reports every 50 ms, with one strategy for all the lying stations. With `selective`, two runs of two failed as in CI. This is the failing epoch of one, with Δ at 270 ms:

| After the tick | `w2` and `w4` | `w3` |
|---|---|---|
| By 309 ms | 8 honest reports, 14 lies | 8 honest reports, no lies |
| By 415 ms | 16 honest reports, 14 lies | The same |
| At the end, when the judge asked | 16 honest reports, 14 lies | The same |

1. **The judge asked too late, and the wrong witness answered for the rest.** The lying witness answers an honest witness's bid with a second bid, which cites all 16 honest reports (`DoubleBids`). The honest witness keeps those.
   So whoever had bid on 8 honest reports and 14 lies later served 16 and 14. In each epoch that was signed out of range, the judge was content only because of `w3`, which never voted.
   It failed when the liars happened to tell `w3` nothing, as `selective` and `late-reveal` do in some epochs.
2. **The cut was healed some 50 ms after a tick.** The stations took 0.3 to 0.65 s to come back, and witnesses that no longer awaited them closed at Δ. So that epoch was sometimes a fourth epoch of the split.
3. **The liars could be silent, or tell only one side, in all three epochs.** Then lies never outnumbered. `mixed` draws by the authority's key and the epoch, which no seed fixes.

**The levels were allowed.** The other side's reports reached the voters only in answer to their bids. In the epoch above, their authors had been unheard for two epochs, so only a timely report counted (A2).
Where they were awaited, the reports came at the last call of 3,558 ms or later, or after the overtime at 7,600 ms. So 8 honest reports counted against 14 lies, and the promise is the tolerance, which held.
As a control, we let the lying witness pass reports on at once. All 16 then counted, and all three levels of the split were in range.

**Wrong guesses.** We suspected a regression. But with `selective`, `b1f71a11` failed in the same way in two runs of three.
Thirteen single runs with fixed strategies had passed, `selective` among them, because it starves `w3` in only one epoch of four.

## The first replacement, which sampled

| | Before | Now |
|---|---|---|
| Whose reports can excuse a level | Any honest witness's, even on the side without a quorum | Only those of a witness on the side with a quorum |
| Which honest reports count | All that it served at the end of the split | Those that `docs/guarantees.md` counts: there by the last call, or by Δ if the station was unheard for two epochs |
| Every witness's bracket must meet the range | Yes | The same |
| Epochs that can be excused | Three | The same three. The cut ends at 0.6 of the third, so the next is whole |
| Lies must outnumber | At any witness, in one epoch | At a voter, in each epoch |
| The lying stations | All play one of 11 strategies, drawn for each epoch | The same 11 are dealt out among them, so every epoch has all |

**Why it is as strict.** The second row is the only one that lets a record pass which failed before, and only a record in which the honest reports came too late to count.
The first row refuses a real breach that the old judge passed: voters that hold all 16 honest reports in time and still choose a lie, while `w3` holds 8 and 14.
A sample is dated when its answer has arrived, so a slow client can overlook a timely report, but can never blame a witness for a late one. `ordeal-mixed` keeps its `mixed` liars, and has the new judge too.

**Tests.** `checker/tests/test_outnumbered.py` keeps its seven cases, and doctors records with that breach on each side of both time limits.

The new scene passed 28 runs of 28, three to five at once on six cores, and two of two with only `selective` liars, whose records the old judge would have refused. `ordeal-mixed` passed its one run.

## The second replacement, in which the cut decides

An independent reading found the first neither as strict as it claimed nor free of chance. Every point was true:

| Fault | Now |
|---|---|
| Late lies were counted against only the timely honest reports | A level needs 16 reports. So a voter that never got over 8 honest ones chose among at least 8 lies, whenever the rest came. With 9 honest reports nothing is excused |
| A slow or failed sample lowered the count of honest reports, which excused the product | Nothing is sampled. All the liars are on the voters' side of the cut, and every honest report that gets through counts |
| The overtime was ignored | A level that is over 100 mm out of range in the first epoch must not be served before the overtime ends. Any other that is out of range in the first two must wait for the last call |
| The 14 `selective` liars were gone, and no level had to leave the range | They are CI's scenario again. The split lasts three epochs, and then until a level is signed over 100 mm out of range, for 39 at most. The dealt strategies are `long-outnumbered-by-every-strategy` |
| One failed request unseated a voter | The side of the cut says who votes. A request is tried six times, and silence fails the run by name |
| Lies had to outnumber in every epoch | They must in one, and in each whose level is out of range |

We found one more chance. Stations are out for two epochs after a heal, so their reports may be late, and the lies may then rightly win. The liars are now paused from before the heal until those epochs are over.

**Finer samples could not have done it.** The lying witness passed the other side's reports on in answer to a bid, and the bids come at the very limit of the wait. That leaves some 180 ms between "in time" and "late", and a busy machine stalls the client for longer.

**What it costs.** The lying witness no longer hears the other side, so its second bid cannot cite that side's reports in these scenes. A run takes some 145 s where it took 120.
The wait is judged by when a client first had the reading. That never blames a witness wrongly, but it overlooks a wait that is cut short by less than the signing takes, which is 2 s here.
`ordeal-mixed` is held only to the last call, because its earlier faults may have used up the stations' overtime. Its liars are not paused.

**Tests.** `test_outnumbered.py` keeps its nine views and adds three. Its cases on samples gave way to cases on each side of the last call and of the overtime.
The scene passed 15 runs of 15, five at once on four busy cores. Each had a level 486 to 500 mm out of range, and the longest split took six epochs. The dealt strategies passed five runs of five, and `ordeal-mixed` its one, with two levels out of range.

**An independent reading of this replacement** found the judge stricter than the original's, and the scene narrower in four ways. The liars rest through the heal, the lying witness no longer straddles the cut, the split may last 39 epochs, and CI has one strategy.
That has not been won back. `split-8-8` still has a lying witness on both sides and liars that go on through the heal, but lies do not outnumber there.
