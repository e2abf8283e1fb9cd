# Bug 533: a station trusted former witnesses without asking its relays

**Found by** a review of the documented limits.

**How it showed.** A station that had slept through swaps of witnesses could give a share for a second reading to the thief of their keys, though its relays had the new rosters. The thief could also have it call any coming epoch missed, so that it never signed those.

**Cause.** It asked its relays only while it had under two links, and the thief gave it three. It took a `missed` for any date.

**Fix.** At each start it asks every relay, and hears no witness until all have answered or a quarter of a period has passed. It takes no `missed` for an epoch that is over two ahead of its clock.

**Tests.** `interop/test_station_start.py`, `a7_former_witnesses_cannot_have_a_station_call_coming_epochs_missed`.

**Cost.** One request to each relay at a start, and 1.25 s if one hangs. A station whose clock is over two periods slow says `unknown` of a missed epoch until its clock or a page gets there.
