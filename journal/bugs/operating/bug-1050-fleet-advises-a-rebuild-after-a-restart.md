# Bug 1050: `fleet` advised a rebuild just after a witness restarted

**Found by** an earlier test, and listed as a known issue.

**How it showed.** In a parked reach the stations notice a restart after up to 20 s. Meanwhile the witness said that too few shares are heard, and `fleet` passed that on.

**Cause.** The witness cannot tell sleeping stations from lost ones.

**Fix.** `fleet` holds such advice back for a minute after a witness's start, and while any witness has parked the reach. It says that stations are still awaited.

**Tests.** `no_rebuild_is_advised_before_the_stations_have_had_time_to_notice_a_restart`.

**Cost.** True advice comes up to a minute later. The witness's own warnings, which `status` quotes, are as they were.
