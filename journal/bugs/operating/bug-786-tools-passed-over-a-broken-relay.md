# Bug 786: the tools passed over a relay that was off or broken

**Found by** an independent test of the operator's tools.

**How it showed.** `fleet` at a desk said nothing of a relay that was off or could not write. Of a relay that could not open r02, `export` said that it had no such reach, and `status` that it did not answer.

**Cause.** `fleet` quoted only words about alerts. The others dropped the server's reason.

**Fix.** `fleet` warns of every relay that is silent or unhealthy. The others give the reason. `/v1/reaches` still lists only the open reaches, since a 503 there would hide those too.

**Tests.** `a_desk_names_a_relay_that_can_raise_no_alert`, and `test_a_server_starts_without_a_faulty_reach_and_opens_it_later`.

**Cost.** None.
