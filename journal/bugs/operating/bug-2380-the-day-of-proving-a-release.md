# Bugs 2380 to 2382: a station miscounted who had proved a release

**Found by** an independent test of the update scripts, by reading. Each was then shown with the scripts' own rig.

| Bug | How it showed | Cause | Fix |
|---|---|---|---|
| 2380 | Where stations reboot daily, a rollout stopped at 14 stations for good | [The day of proving](bug-2142-one-release-stops-a-reach.md) was measured by uptime alone | A waiting station also notes since when it has seen each other station on the release |
| 2381 | A second release on the same day went to 14 more stations, so 28 ran unproved programs | Only stations on the offered version counted as new | Every version that is later than the installed one counts as new |
| 2382 | `0.4.1-rc1` went to every station at once, and so did `0.4.1` after it | `-rc1` was cut from the package's version and not from the program's. dpkg also ranks it after `0.4.1`, so the release passed for a way back | Both scripts rank a candidate before its release, and cut only Debian's revision |

**Not chosen.** Each station could say since when it has run its version. That needs a new field in a message, which the stations of the last release do not send.

**Cost.** Where stations reboot daily, the day counts from the publication that names the waiting station, so a step can take a day longer.

**Tests.** In `interop/test_update_scripts.py`: `test_a_rollout_goes_on_though_stations_restart_daily`, `test_any_later_release_is_new_for_a_day`, `test_publish_tells_a_candidate_from_its_release`.
