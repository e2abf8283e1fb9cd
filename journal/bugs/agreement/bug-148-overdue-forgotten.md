# Bug 148: a station that had restarted refused a page with an undecided epoch (fixed)

**Found by** a tester of the core, by reading. It was reproduced in a test of the station.

**How it showed.** A page that lists an epoch as undecided is settled. The reading turns up before the page is signed. A station that had restarted meanwhile, or had been away, then refused the page for good.
A settled page cannot be taken back, so if too few other stations would sign it, pages stopped.

**Cause** (K8, `pages.rs`). If no witness was removed, a station that holds the outcome signs only if it lacked that 12 epochs after the tick. It kept those epochs in memory alone,
and after a start it looked only at epochs that no settled page covered.

**Fix.** A station saves one number: the newest epoch that it has found overdue. At a start, and after a pause of a page or more, it raises that to the newest overdue gap in its archive, before it fetches anything.
It takes any epoch up to there to have been overdue. That serves an emptied disk too. For the epochs that it watches, the rule is as it was.

**Tests.** `k8_nor_does_it_stop_the_page_at_a_station_that_has_restarted_or_was_away`, and `k8_a_station_that_is_up_throughout_…`. One new safeguard.

**Cost.** One new saved value, `overdue`, written once an epoch while epochs stay `unknown`. An older disk has none, and needs none.
A station that restarts after such an epoch, or is away for over 12, no longer refuses to have earlier epochs listed as undecided. Only a quorum of witnesses can list one, and that denies no reading.
