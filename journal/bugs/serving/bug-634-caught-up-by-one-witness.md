# Bug 634: a relay took one witness's word that it had caught up

**Found by** a review of the documented limits.

**How it showed.** A witness that kept the newest reading back made a starting relay give the one before as `latest`.

**Cause.** One greeting counted after a second, so that one honest witness would be enough.

**Fix.** With one greeting, the relay asks about the present through that witness. It has caught up once it holds every epoch that a quorum's signed answers do not call open. So one honest witness is still enough, while that reaches the others.

**Tests.** `a_relay_takes_one_witnesss_latest_only_if_a_quorum_bears_it_out`, which replaces the test that demanded the old rule. In other tests, the one stand-in for a witness now passes on the others' answers.
