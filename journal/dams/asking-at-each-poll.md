# Asking the witnesses at each poll

**The problem.** A dam that is paused with all its clocks, under a hypervisor that shows nothing, gives its controller an old level as good for up to two periods. Only an answer to a nonce that is drawn after the poll can show such a pause.
The bar for keeping a cure was that it blinds a controller on `field` links in at most one poll in 10,000.

**What was built.** The commit "Have each poll of a dam wait for the witnesses' time" sends a nonce through every source at each poll. It answers once enough witnesses have signed one, or with quality 4 after 900 ms, since controllers commonly wait a second. The next commit removes it.

**The trial.** 24 real dams were each polled once a second for 150 s, on one connection. Each had two scripted sources behind one link. The script delayed the questions and answers by the `field` profile's figures: its delays, its stalls, and 300 ms for each of the 1% that are lost. No dam was paused. It ran once.

| | Polls | Without a level | Median and slowest 1% |
|---|--:|--:|--:|
| Asking at each poll | 3,600 | 22, or 61 in 10,000 | 66 and 366 ms |

A `field` radio stalls for 1.5% of the time, mostly for over a second, and the stall holds up every source at once. To get under the bar, a poll would have to wait over 2 s, and the controller would give up first.

| Other option | Why not |
|---|---|
| Wait, and then answer as before | Not built. It blinds no controller that waits a second, but leaves the old level whenever the links are not back in time. Each poll still costs a round of the witnesses, and an estimated 140 MB a day from a metered station at one poll a second |
| Ask only for a controller's first poll after it has reconnected | Not built. It misses a pause between two polls, and some controllers connect for each poll |

**What was kept.** The kernel lets only root read VMClock, so no packaged dam or station could. The package now has a udev rule for it, and the units load the driver first. No machine at hand has the device, so the rule has not been tried on one.

The case stays open, with `known_issue_a_dam_that_was_paused_with_its_clocks_shows_no_old_level`.
