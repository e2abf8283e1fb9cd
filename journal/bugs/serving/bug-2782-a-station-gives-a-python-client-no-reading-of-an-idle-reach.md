# Bug 2782: a station gives a new Python `Reach` no reading of a parked or dark reach

**Found by** an independent test of the Python client's datums.

**How it shows.** A reach has a datum, all five witnesses are up, and the only source is a station. `latest` raises `Unavailable` and a resumed stream waits:

- between the turns of a parked reach,
- in a dark reach after an order, such as a witness's swap or the closing.

A new `Reach` of b8391fd2 gave the reading with its true datum. One that had had a proof failed as now, except after the swap, where it had proved that reading already.
The client's README says to list a relay or a witness, and either works. The known issues name only the case of three witnesses that are down.

**Cause.** A station serves no reports. In a parked reach the witnesses' word does not come in time, and in a dark one they know a roster for which no voucher can be signed.

**Fix.** None yet. This is a cost of the fix of [bug 2620](bug-2620-a-withheld-roster-renames-readings.md). To try: follow the witnesses' proofs of later rosters, and let witnesses answer `present` for a parked reach.

**Test.** None.
