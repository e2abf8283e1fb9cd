# Bug 1745: a relay that started during parking was unhealthy

**Found by** an independent test of Basin's limits.

**How it showed.** A relay or witness that restarted while reaches were parked failed `/healthz` until every reach had had a turn, which took 85 epochs.

**Cause.** A server is current only once every due epoch since its newest reading has an outcome, and parked epochs have none before the next turn.

**Fix.** A relay is healthy without those epochs if two witnesses of five say that they have parked the reach, and it holds all history up to the witnesses' newest reading. Its `latest` for that reach is still 503.

**What is left.** A witness still waits for the turns. Its peers answer no greeting in a parked reach, so it cannot tell whether its disk is old, and operators go by its `/healthz` before they empty the next witness.

**Test.** `a_relay_that_starts_while_a_reach_is_parked_is_healthy_before_the_next_turn`. The witness's is `known_issue_a_witness_that_restarts_in_a_parked_reach_catches_up_before_the_turn`.
