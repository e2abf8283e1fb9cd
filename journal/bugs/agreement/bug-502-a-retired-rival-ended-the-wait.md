# Bug 502: former witnesses' keys put a late epoch out of order

**Found by** a review of the documented limits.

**How it showed.** The calls to sign one epoch were lost. One lying station showed a proposal that retired witnesses' keys had signed, and the next epoch was signed first.

**Cause.** A station that has missed rosters may truly refuse for that reason, and for good. So its word ended C6's wait at once, and so did a verdict under a retired roster.

**Fix.** Either now holds two more epochs back. That is as long as a station that has missed rosters counts as out.
Five would break `c6_a_rival_of_retired_witnesses_that_a_station_has_saved_stops_no_reach`, which is owed the third.

**Tests.** `c6_a_rival_of_retired_witnesses_puts_no_late_epoch_out_of_order`.

**Cost.** A station that is truly misled, and that the signature needs, costs two more readings. A thief of those keys can still reorder an epoch that stays unsigned for over 15 s.
