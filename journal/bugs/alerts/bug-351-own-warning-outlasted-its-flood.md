# Bug 351: a relay's own warning outlasted its flood after a failover

**Found by** the authors of the alerts, who listed it as a limit.

**How it showed.** A consumer that moved to another relay kept a warning for up to 90 minutes after the flood. A `Cancel` that data format 5 owed for a former sender was never sent.

**Cause.** No relay can derive the name of a message that another wrote after a gap, new settings or an upgrade. The reader of format 5 ignored `handover` and `owed`.

**Fix.** While a warning stands, a relay asks each peer for the name of the peer's. After its all clear it ends that too, if the settings are the same and the reading is older. A lying peer can cause only a second all clear. Owed `Cancel`s are given at the upgrade.

**Tests.** `a_peers_own_warning_is_ended_once_unless_it_is_newer_or_by_other_settings`, `a_cancel_that_format_5_owed_for_a_former_sender_is_given_at_the_upgrade`.

**Cost.** One request a second to each peer, for each reach in flood.
