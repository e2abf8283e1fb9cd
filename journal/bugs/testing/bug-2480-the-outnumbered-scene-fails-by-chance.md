# Bug 2480: the scenario `four-witnesses-outnumbered` fails by chance

**Found by** a full run of CI. **It is open,** and the scenario is unchanged.

**How it showed.** The scene splits the honest stations beside 14 `mixed` liars and a lying witness. A level may then leave the honest range, but only if an honest witness held more lies than honest reports. In two epochs none did.
Both levels were within the tolerance, as the promises demand there. Reruns, many at once on one machine:

| Program | Runs | Failed | How |
|---|--:|--:|---|
| `b1f71a11` | 10 | 3 | Lies never outnumbered, once. A level was out of range in an epoch for which the scene notes no views, twice |
| `a3991b1e` | 10 | 1 | As in CI |

**Cause.** Not traced. `mixed` liars draw each epoch's strategy from the authority's key and the epoch, so the seed does not fix the scene. The older program fails it too, but was not seen to fail it in the same way.
With the older program, one run each of 13 fixed strategies passed, so no single strategy was shown to cause it.
