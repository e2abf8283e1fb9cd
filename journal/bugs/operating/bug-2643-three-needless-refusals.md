# Bugs 2643 to 2645: three refusals that stop a runbook

**Found by** an independent test of the operator's tools. Nothing is lost, and each has a way round that its message does not give, or gives for the wrong reason.

| Bug | How it showed | Cause | A fix to try |
|---|---|---|---|
| 2643 | A release has stopped a reach. The rollback goes to `'*-s01'` first, as update-stations.md says. `publish --fleet` then refuses every wider step with `its margin is -1. Name fewer`. A rollback in one step passes, and so does one without `--fleet` | `deploy/update/publish` knows a way back only by the last publication, which is by then the earlier version | Count no station that runs a later version than the one offered |
| 2644 | Beside a dark reach, `may-restart` never allows a witness to restart. The steps for [a dark reach](../../../docs/runbooks/change-the-wire-format.md#a-dark-reach) wait for that yes, and so does an upgrade of the witnesses | `objection` in `operate/fleet/restart.rs` demands that every reach signs, as fleet.md says | Judge a dark reach as a parked one, once [bug 2642](../orders/bug-2642-two-restarts-stop-a-dark-reachs-orders.md) is fixed. Until then, let the runbook ask with a directory that lacks its charter |
| 2645 | A reach has closed without ever signing a reading. `plan` then refuses to replace a dead witness, and asks for a relay, though one runs and has the whole history (P40) | `is_served_without` in `authority/closed_reaches.rs` demands a 200 from `latest` | Ask for the last epoch's outcome, or for a receipt |

**What was done.**

- 2643 is mended as proposed: `test_publish_holds_back_no_step_of_a_rollback`.
- 2644 stays with bug 2642, since a yes would silently cost the dark reach its orders. The refusal now names that cost, and the runbook asks without the reach's charter. `test_known_issue_a_witness_may_restart_beside_a_dark_reach` shows it, and `test_a_dark_reach_is_closed_after_restarts_by_way_of_a_rebuild` takes the way round.
- 2645 was mended with [bug 2560](../history/bug-2560-offline-orders-drop-a-closed-reach.md): `test_a_dead_witness_leaves_a_closed_reach_without_readings`.
