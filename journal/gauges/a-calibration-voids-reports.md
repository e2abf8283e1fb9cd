# A calibration voids reports

A report on another scale than its epoch's counts nowhere. A trial of the endorsed rosters found two places that overlooked that.

## The dam

A dam kept the reports that it had taken before it learned of a calibration, and counted them under the new voucher.
A real dam on the new datum, fed by a scripted source, showed 3,000 mm with quality 6 for a river at 483,000 mm, in 2 runs of 2. It now drops those reports.

Relays, witnesses and stations already note the scale on which they checked the reports in memory, and drop them when it changes. That was read, and not tried. The Python client was not checked.

## A station's record

Witnesses answered for a record on the old scale, so the station forgot it. In the simulator that lost the oldest message when the roster was 20 s slow, and the crest when a calibration was settled late. A calibration that lowered the levels also hid a later crest of its minute.

Waiting for a second epoch in touch only narrowed the first case, and is gone. Witnesses now leave such a message unanswered, and the station signs again from the gauge's stage. That convicts nobody, since only reports on the epoch's scale can.

## What held, and what was not tried

Nine scenes of `scripts/gates` ran once each at a period of 4 s, on `cd746783`, before these mends. None had a breach, and all 2,101 judged deadlines had a bracket.
Two endorsed rosters in a row, a change of datum and restarts of dams held on real processes.

Stolen keys, a late voucher and an endorsed change of witnesses were only read. The ration of challenges was not measured again, and nobody but their author has tried to break the two mends.
