# Bug 2482: a resize that is settled late stops the reach

**Found by** the simulator's drawn lists of orders, in 1 of 2,600 seeds.

**How it showed.** A growth was locked just before a power cut, and two witnesses came back six minutes late. In their first epoch the witnesses locked a level on the old roster, and then settled the growth, dated back to before the cut. The new sharing and the erasure took one epoch more, and overtook that level's signing. No station would sign it, and every later epoch was missed. Only `basin recover` would have ended that. Nobody lied.

**Cause.** A station signs no level of the former size once it holds the erasure, if the epoch is 150 s or more after the resize's date (O15). That rule took every such level for a lie, but honest witnesses make one when the resize is settled over 150 s late.

**Options.**

| Option | Result |
|---|---|
| Count the 150 s from the erasure, or from when the station learned of the resize | Not built. The promise is that no such level is signed, and lying witnesses could renew either date |
| Let a station sign what it had echoed before the erasure | Not built. The newcomers, which the new sharing needs, have echoed nothing |
| **A witness votes for no erasure while such an epoch is open and has a proposal** | Chosen |

A witness that withholds a vote can break no agreement, so the models of voting stand as they are. The wait ends with the epoch, and while it lasts the reach signs nothing else. One function now states the rule for stations and witnesses.

**Test.** `o15_the_erasure_of_a_late_resize_waits_for_the_last_level_of_the_former_size`, which failed with "the reach has stopped".

**The other ten seeds that failed** were the scene's fault. Stations died in the seconds between their last word and the step that rested on it, and the scene's operator knew only part of the runbook. It now also rebuilds dropped seats, and the newcomer of a leaver that never dealt. The demand is the same: the key signs again.
