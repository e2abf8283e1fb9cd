# Bug 53: three ways to put an honest station out (one part open)

**Found by** the reviews of the last release.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A lying witness filled a station's radio, and the leader's message was late | A witness's window was 64 KB for each lane, which is 105 ms of a radio | A station offers what its link carries in 20 ms: 11 KB, and 8 KiB at least (B2) | `a_lying_witness_cannot_fill_a_stations_radio` |
| On a link of half its stated rate, a ceremony made urgent messages late | Bulk slowed down only once it had built a queue, and the windows did not bound that | The same | `bulk_makes_no_urgent_message_late_on_a_link_of_half_its_stated_rate` |
| Two lying witnesses kept a restarted station's report out | It reported only once it had heard three (H2) | It reports without them once it has run for three periods. A report names no roster, and by then any epoch that their answers could show it to have reported is over ([bug 23](../gauges/bug-23-false-verdicts.md)). It still votes only once it has heard three | `h2_two_lying_witnesses_do_not_keep_a_restarted_station_from_reporting` |

All three tests were expected to fail, and now pass unchanged. `a_station_hears_from_a_quorum_first_…` now expects a report, and no voter, after two witnesses and three periods.

**Cost.** No format changes. A witness gets one window to a station in each round trip: about 100 KB a second on a cellular link, and 12 by satellite. A longer urgent burst takes another round trip.
A narrow window is renewed more often, which took a healthy epoch just over its 16 KB. So the renewal waits 12 ms for the station's reply, and shares its packet. With 16 ms of the link, bulk was too slow under loss.
On loopback the window stays wide: with 136 nodes on one core, each round trip waits for the scheduler, and a narrow one took their founding from 21 s to over 28.

**Left, and no fix is possible in a node.** A window binds only a witness that keeps to QUIC. One that does not can send any packets to the address that the station dialled it from.
They queue at the carrier, before the station has seen one, and nothing that the station sends makes a liar stop. Only the carrier's firewall can bound them.
`raw_packets_cannot_fill_a_stations_radio` is expected to fail.
