# Bug 2143: a trial converted the station's data

**Found by** an earlier test, and listed as a known issue.

**How it showed.** The release went back, and the installed one refused the data. The station stayed out.

**Cause.** The trial ran on the station's own directory.

**Fix.** If the new program's `check` says that it will convert the data, the trial's unit has a copy bound over the directory. A power cut removes that unit too. The station's own data are converted by a second restart, after the install. Keeping a copy to put back was rejected, since nobody would put it back after a power cut.

**Tests.** `test_a_station_goes_back_from_a_release_that_converts_its_data`, and `convert_on_a_copy` under real systemd. The first replaces the expected failure, whose stub converted the data at any restart on trial, wherever they lay.

**Cost.** Room for a copy, and a second restart. What the station saves during such a trial goes with the copy, but for [its record](bug-2151-a-trial-on-a-copy-lost-its-record.md), and an erasure that falls in it reaches the station's own data only after the trial.
