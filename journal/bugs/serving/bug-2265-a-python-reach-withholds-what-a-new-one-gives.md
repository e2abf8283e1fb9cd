# Bug 2265: a Python `Reach` withholds saved readings that a new one gives (open)

**Found by** an independent test of the fixes to the Python client's datums.

**How it shows.** The source is a station. The `Reach` has had one proof, the reach signs on, and then three witnesses stop. `latest()` raises `Unavailable` after 8 s, and a stream that is behind waits.
A new `Reach` gives the same readings from the same station, and so did the earlier client. The client's README describes the wait.

**Cause.** A station serves no reports, so only the witnesses can prove a scale. The sources' word is taken only while there has never been a proof.

**Fix to try.** Let a station serve the reports of its newest reading, or say in the README that a stream needs a relay or a witness among its sources.

**Test.** None yet.
