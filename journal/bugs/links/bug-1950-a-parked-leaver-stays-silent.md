# Bug 1950: a station that was cut off from a parked reach stays silent after its swap or the closing

**Found by** an independent test of parked reaches.

**How it showed.** A station was cut off between two turns, and swapped out. When its link came back it learned the new roster, and did nothing more for the five minutes that it was watched. It sent no record, kept its share and its identity, and gave no warning. That breaks P13 and P41.
A closing in place of the swap also left the record unsent. There the station destroys its identity after a day (O16), which would lose the record for good. The test did not wait that long.
If the cut begins during a turn, the station sends its record and leaves within 6 s.

**Cause.** The station holds each witness's notice of parking, so `withhold` in `node/parking.rs` drops all that it sends, even its position. Only a message from the witness ends a notice. A witness gives notices only to its peers, and a leaver is none. Nor is any station of a closed reach.

**Fix.** A station forgets a witness's notice on each new connection, since a parked witness repeats it. It heeds none once it has left, or its reach has closed. It then knows nothing of the turns, so it repeats its last record in every epoch: a pause of six could miss each turn.

**Test.** `crates/adversary/tests/parking/last_records.rs` crosses a swap, a closing and both with four clocks and three kinds of parking.
