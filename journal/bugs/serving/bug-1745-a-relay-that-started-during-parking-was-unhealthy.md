# Bug 1745: a relay that started during parking was unhealthy

**Found by** an independent test of Basin's limits.

**How it showed.** A relay or witness that restarted while reaches were parked failed `/healthz` until every reach had had a turn, which took 85 epochs.

**Cause.** A server is current only once every due epoch since its newest reading has an outcome, and parked epochs have none before the next turn.

**Fix.** A relay is healthy without those epochs if two witnesses of five say that they have parked the reach, and it holds all history up to the witnesses' newest reading. Its `latest` for that reach is still 503.

**That fix was undone,** since such a relay passed `/healthz` and refused `latest` ([bug 2282](bug-2282-a-healthy-witness-has-not-caught-up.md)). **The bug is open for relays.** [Bug 2160](../operating/bug-2160-a-restart-beside-parked-reaches.md) mends it for witnesses.

**Test.** `known_issue_a_relay_that_starts_while_a_reach_is_parked_is_healthy_before_the_next_turn`, which is expected to fail.
