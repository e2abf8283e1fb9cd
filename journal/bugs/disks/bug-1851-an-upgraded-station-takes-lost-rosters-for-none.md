# Bug 1851: an upgraded station took lost rosters for none

**Found by** an independent test of lost rosters.

**How it showed.** A station of data format 10 had lost `identity.r01.rosters`. At its first start on this release it served levels on NAVD88 without a datum.

**Cause.** That format wrote no file for a reach without amendments. A witness's proof of the key shows that there were some, and a station has no such proof.

**Fix.** At that one start, a station without the file looks in its saved state. If that has a roster, or is gone too, the station serves no level until its peers have answered.

**Test.** `test_an_upgraded_station_does_not_take_lost_rosters_for_none`.
