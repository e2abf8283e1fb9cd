# Bug 53: three ways to put an honest station out

**Found by** the reviews of the last release.

All three were reproduced. None is fixed, and no fix has been tried. Each test is marked as expected to fail.

| How it shows | Cause | What might mend it | Test |
|---|---|---|---|
| A lying witness fills a station's radio, and the leader's message is late | A witness's window is 64 KB for each lane, which is 105 ms of a radio | Windows by the station's rate. Raw UDP cannot be stopped from inside: that needs the carrier's firewall | `a_lying_witness_cannot_fill_a_stations_radio` |
| On a link of half its stated rate, a ceremony makes urgent messages late | Bulk slows down only once it has built a queue | Pace by the measured rate | `bulk_makes_no_urgent_message_late_on_a_link_of_half_its_stated_rate` |
| Two lying witnesses keep a restarted station out | It reports only once it has heard three (H2) | Let it report, but not vote, on one witness's word | `h2_two_lying_witnesses_do_not_keep_a_restarted_station_from_reporting` |
