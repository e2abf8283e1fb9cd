# Bug 2700: an update went back over a change of wire format

**Found by** an independent test of the operator's tools, from reading the script.

**How it showed.** A station that has missed its reach's change of format makes it on trial. The script still went back if the release was withdrawn, the web server was away, the install failed or the power was cut. The installed program then cannot run the station.

**Cause.** Only the loop of looks knew that there was no way back, and only in memory.

**Fix.** The script saves the format and the package before a trial. If the station then speaks another format, for which no program is installed, nothing ends the trial but the install of that package. The next hourly run does that first, and needs no web server.

**Left.** The installed release's script judges a trial, so this does not help a station that runs 0.3.0.

**Test.** `test_no_mishap_takes_a_station_back_over_a_change_of_wire_format`.
