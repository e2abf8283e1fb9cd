# Testing rebuilds on real processes

The runbook was followed on real processes. A reach of 30 stations and five witnesses lost all 30, and signed under its first key 328 s after the orders were sent. That ran once.

Eleven small scenes had four to six stations, a period of 1.5 s and a dam. Each ran once, except the flood during a swap, which ran three times.

| Scene | Result |
|---|---|
| Calibrated; odd, beside a dead witness; two liars and a lying witness; upgraded and reshared; heirs that come apart and are lost in turn; stations that come back; a flood during a change of authority, or of a witness | The key stayed, the dam showed quality 1 with no step, and the first page passed its audit |
| A flood between a swap and its erasure | The last seat waited for the surviving leaver to fall silent. The runbook now says to switch that one off |
| All witnesses restarted | As in the first row, but seven epochs stayed undecided |
| Four witnesses restarted beside a dead one, and were vouched for | It signed again. Five epochs stayed unknown, and no page came in the next 100 epochs. K8 allows 240 there, and the run ended sooner |

An upgraded reach that lost half its stations before its first new sharing was refused a rebuild, as the runbook says.

**What stays.** In an upgraded reach, a founder with its identity alone takes no key, since an old founding has no founders' signatures. It gives no warning. With the reach's key copied beside its identity, it signed within 3 s. The documents now give that step.
The demand cannot be dropped for old reaches alone, because a charter does not say which release made it.
