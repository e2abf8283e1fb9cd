# Bug 2566: a step of the clock shortened the day of proving a release

**Found by** a reading of the fix of bug 2380. It was then shown with the scripts' own rig.

**How it showed.** A waiting station saw another on the new release. Its own clock then stepped a day ahead, as when a station without a clock battery first reaches its time server. It took the release an hour later. Stations whose clocks step together could so all run a release that none had proved.

**Cause.** The time since a sighting was the difference of two readings of the wall clock.

**Fix.** The script keeps a count of seconds that adds up the machine's uptime over its boots, and dates the sightings by that.

**Cost.** The count leaves out the time from a boot's last look to the next boot. So each reboot of the waiting station can add an hour, and the time for which it was off.

**Tests.** `test_a_step_of_the_clock_does_not_shorten_the_day` and `test_the_day_goes_on_through_the_waiting_stations_own_reboots` in `interop/test_update_scripts.py`.
