# Bug 2265: a Python `Reach` withholds saved readings that a new one gives (open)

**Found by** an independent test of the fixes to the Python client's datums.

**How it shows.** The source is a station. The `Reach` has had one proof, the reach signs on, and then three witnesses stop. `latest()` raises `Unavailable` after 8 s, and a stream that is behind waits.
A new `Reach` gives the same readings from the same station, and so did the earlier client. The client's README describes the wait.

**Cause.** A station serves no reports, so only the witnesses can prove a scale. The sources' word is taken only while there has never been a proof.

**No fix in the client is possible.** Such a station gives a genuine reading, an old voucher and no word of the witnesses. A liar that hides a calibration gives the same bytes. To take its word would bring back [bug 1923](bug-1923-a-stream-misses-a-small-change-of-datum.md), a wrong answer, so the wait stays. The README now asks for a relay or a witness among the sources.

**Fix to try.** Let a station keep and serve the reports of its newest reading. That has not been built.

**Test.** `test_known_issue_a_stations_saved_reading_is_given_without_witnesses`.
