# Bugs

Bugs 1 to 63 were found first. The later ones were found while those were mended. [promise-checks](../testing/promise-checks.md) has each run of the promise check,
and [the-last-round](../testing/the-last-round.md) what was checked, and what the fixes cost.
Each entry says what was fixed, and what is left.

| Folder | About |
|---|---|
| [agreement](agreement/README.md) | Bugs in agreement, signing and pages |
| [keys](keys/README.md) | Bugs in foundings, shares and erasures |
| [orders](orders/README.md) | Bugs in rosters, orders and swaps |
| [recovery](recovery/README.md) | Bugs after lost disks, restores and recoveries |
| [disks](disks/README.md) | Bugs with damaged, full or stalled disks, and in backups |
| [clocks](clocks/README.md) | Bugs with wrong clocks |
| [links](links/README.md) | Bugs in links, and under load |
| [gauges](gauges/README.md) | Bugs in gauges, calibration and scorecards |
| [dams](dams/README.md) | Bugs in dams |
| [alerts](alerts/README.md) | Bugs in flood alerts and the residents' page |
| [serving](serving/README.md) | Bugs in the HTTP API and the cache |
| [history](history/README.md) | Bugs in exports, kept reports and clients |
| [operating](operating/README.md) | Bugs in the operator's commands and monitoring |
| [testing](testing/README.md) | Bugs in tests and judges |
