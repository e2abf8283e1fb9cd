# Gates in a flood, from outside

The bracket had been tried once on real processes, on a synthetic ramp, by its author. `scripts/gates` is the independent record: 30 stations, five witnesses, two relays and six dams,
in the Guadalupe's flood at Kerrville of 2025, at 240 s of river to an epoch of 4 s. That is up to 930 mm an epoch. The judge knows only the traces and the times of the faults.

## What held

Seven scenes of 76 epochs ran before dams challenged the stations: no liars, and 14 that were far, near, silent, equivocating (twice) or alternating. Four reaches were calibrated, and each had a swap.

| Check | Breaches | Of |
|---|--:|--:|
| Quality 1 is within 100 mm (the worst was 64) | 0 | 17,044 polls |
| Quality 6 is within 500 mm (the worst was 453) | 0 | 6,771 polls |
| Quality 6 never moves away from the range | 0 | 703 moves |
| A healthy reach never shows 6 | 0 | 3,957 polls |
| With 15 honest reports, a deadline has a bracket | 0 | 1,658 |
| It has a level, if they are within the tolerance | 0 | 1,640, of which 567 at dams that restart |
| The warning is out | 0 | 205 epochs |
| MQTT has each level, and the metrics agree | 0 | 2,496 and 2,982 |
| The rate of rise is that of the levels shown | 0 | 16,293 polls |
| The relay's status, `status`, `fleet` and the Python client agree | 0 | 409 |
| A cut-off station's crest comes back | 0 | 128 minutes of a station |

One outage cut all 16 honest stations off at the crest, with kills and a calibration meanwhile. Power cuts were not tried.
In three more runs, of six stations under a shifted clock, both relays were away for six hours, over two calibrations that nobody could vouch for. The witnesses then deleted 486 reports on receipts, and both relays had them all.

The judge was corrected after the first runs. A warning may wait 4 s for an unsettled epoch while a witness is out, as the manual allows, and three did so.
In three polls the rate of rise was still that of a level that had just expired, which the judge counts apart. Views need not agree beside liars that equivocate.

## What did not

No run gave a wrong level, and all four cases have [since been mended](a-roster-endorsed-by-the-last.md). These left a gate without one, though 15 honest reports arrived:

| Scene | Deadlines without a bracket in the honest range | Cause |
|---|--:|---|
| A calibration is ordered with 15 stations left | 82 of 209 | The witnesses enact it, and too few can sign its voucher |
| A swap is enacted, and the 16th station dies before its first epoch | 113 of 234 | The same |
| Two witnesses are dead, and a third restarts | 53 of 201 | It tells no time until a fourth is back |
| A dam on one station restarts as a swap takes hold, and must challenge the stations | 1 in each of two runs | It had the time only after 9 to 10 s, probably because its first challenge was lost |

With the challenge, a healthy reach also showed 6 in five of 3,664 polls, during a swap, while the recorder itself was stalled for 0.7 s. That was not repeated on a quiet machine.
With two witnesses dead and no restart after that, every deadline was met. One warning of that run, beside a witness that had just restarted, was later than the judge allows.

## A wrong guess

Seven scenes at once on two cores looked affordable, since three take a third of them. The resharings then never ended, and deadlines were missed. Even so, no level was wrong in the three records that were read.
