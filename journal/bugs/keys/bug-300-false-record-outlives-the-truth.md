# Bug 300: a record by former witnesses' keys stopped a station for good

**Found by** a review of the documented limits.

**How it showed.** A station that had missed two swaps of witnesses took a record of a far slot from their keys. It gave no share again until its data was emptied.

**Cause.** A log only moved forward, whatever rosters came later.

**Fix.** A station drops its newest record if that is by witnesses whom it no longer trusts, and the next roster was enacted before the record's slot. It then greets the witnesses again.

**Tests.** `r4_a_station_drops_the_record_of_former_witnesses_once_it_learns_of_their_removal`.
