# Bug 2782: a station gives a new Python `Reach` no reading of a parked or dark reach

**Found by** an independent test of the Python client's datums.

**How it shows.** A reach has a datum, all five witnesses are up, and the only source is a station. `latest` raises `Unavailable` and a resumed stream waits:

- between the turns of a parked reach,
- in a dark reach after an order, such as a witness's swap or the closing.

A new `Reach` of b8391fd2 gave the reading with its true datum. One that had had a proof failed as now, except after the swap, where it had proved that reading already.
The client's README says to list a relay or a witness, and either works. It and the known issues name these cases.

**Cause.** A station serves no reports. In a parked reach the witnesses' word does not come in time, and in a dark one they know a roster for which no voucher can be signed.

**Fix.** None yet. This is a cost of the fix of [bug 2620](bug-2620-a-withheld-roster-renames-readings.md). In a parked reach a station has neither proof to give, so the witnesses would have to answer `present` there. In a dark one the client would have to decode and follow the witnesses' proofs of later rosters. Neither has been tried.

**Test.** None of these two cases. `test_known_issue_a_stations_saved_reading_is_given_without_witnesses` shows the same refusal with the witnesses down.
