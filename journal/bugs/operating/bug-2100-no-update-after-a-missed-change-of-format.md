# Bug 2100: a station that has missed a change of wire format never updates itself

**Found by** an independent test of the runbooks under systemd.

**How it showed.** A station of 0.3.0 that updates itself was off while 0.4.0 was rolled out, and format 13 was ordered `without` it. Once it was back, it fetched 0.4.0, and ended with `0.4.0 went back, since it was offline`.
A new publication, and the script of 0.4.0, gave the same. The station stays out until somebody logs in. The desk sees only `offline`, with the advice to check its power and its link.
With `apt install` by hand, the station changed its format within ten seconds. So does one that has taken the release before the order.
update-stations.md says that an offline station still looks for updates, and change-the-wire-format.md that a node which gets the package late changes by itself.

**Cause.** The program on trial hands over to the one that `config.toml.wire` names. That looks for the next in `/usr/lib/basin/wire-13`, which only the installing makes. So the trial runs the old program, which the witnesses no longer hear, and `deploy/update/update` blames the release.

**A fix to try.** A trial of another wire format tests nothing of the new daemon anyway. So install such a release once it has passed its check, if the station was offline before.
Stations of 0.3.0 run their own script, which no fix reaches. For those, the trial's unit comes from the new package, and can set `BASIN_PROGRAMS` to a directory that has both programs. Or the changelog must say that each station named in `without` needs a login.

**Test.** `test_known_issue_a_station_that_missed_a_change_of_wire_format_updates_itself` in `interop/test_update_scripts.py`. It has stubs. The find was made on the packages.
