# Bug 2100: a station that has missed a change of wire format never updates itself

**Found by** an independent test of the runbooks under systemd.

**How it showed.** A station of 0.3.0 that updates itself was off while 0.4.0 was rolled out, and format 13 was ordered `without` it. Once it was back, it fetched 0.4.0, and ended with `0.4.0 went back, since it was offline`.
A new publication, and the script of 0.4.0, gave the same. The station stays out until somebody logs in. The desk sees only `offline`, with the advice to check its power and its link.
With `apt install` by hand, the station changed its format within ten seconds. So does one that has taken the release before the order.
update-stations.md says that an offline station still looks for updates, and change-the-wire-format.md that a node which gets the package late changes by itself.

**Cause.** The program on trial hands over to the one that `config.toml.wire` names. That looks for the next in `/usr/lib/basin/wire-13`, which only the installing makes. So the trial runs the old program, which the witnesses no longer hear, and `deploy/update/update` blames the release.

**Fix.** A station's program that is not installed, and finds the node on the format before its own, asks whether the reach has changed: a roster in force must order its format, and three witnesses must speak it. It then takes over, in place of handing over. That is in the new package, so it also works under the script of 0.3.0.
The new script installs a release at once if the format has changed on trial, since the earlier program could then neither read the data nor be heard.

`BASIN_PROGRAMS` in the trial's unit was rejected. Every station on trial would say that it is ready, and an order could then strand one that goes back.

**Tests.** `test_a_station_that_missed_a_change_of_wire_format_makes_it_on_trial`, with the program of 0.3.0, and `test_a_station_that_changes_its_wire_format_on_trial_cannot_go_back`. The second replaces the expected failure, which demanded that any station that is offline install such a release untried.
The first needs that program, so two unit tests hold the decision without it: `a_missed_change_takes_an_order_for_this_version_and_three_witnesses_that_speak_it` and `a_program_on_trial_takes_over_only_a_station_that_has_missed_the_change_to_its_version`.

**Cost.** Under the script of 0.3.0 that trial can still fail, as on a bad radio. The station's data are converted by then, so it does not start until the release is published again or installed by hand.
