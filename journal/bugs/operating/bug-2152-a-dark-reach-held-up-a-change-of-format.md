# Bug 2152: one dark reach held up a change of wire format

**Found by** an independent test of [the runbooks under systemd](../../testing/the-runbooks-under-systemd.md).

**How it showed.** The order waited for the very stations that `without` excused, and the runbook's advice was to excuse them. The witnesses then changed none of their reaches.

**Cause.** The step waited for enough stations to sign, so that no excuse could stop a reach. A dark reach has stopped already.

**Fix.** That wait ends once the witness has heard too few stations for 12 epochs. Each witness goes by its own hearing, as for a rebuild. Counting the words in the record was rejected, since a lying leader could leave words out.

**Tests.** `o11_a_dark_reach_takes_a_version_without_the_stations_that_are_excused`, and `o11_no_excuse_lets_a_version_stop_a_reach_whose_stations_are_heard` for the rule that stays.

**Limit.** Witnesses of format 12 judge the order of format 13 by the old rule. The runbook has the steps for them.
