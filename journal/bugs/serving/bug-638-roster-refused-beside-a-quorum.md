# Bug 638: `roster` was refused though a quorum answered

**Found by** an independent test of clocks, and runs on radios that stall.

**How it showed.** Beside a dead witness, a fast one and a client that polled the coming epoch, 15 of 50 requests got 503. So did requests to a station whose radio stalled.

**Cause.** A request had one round and 1.5 s, including its wait behind the round before. That round may last 1.5 s, and a stall 2 s.

**Fix.** A server whose last round was answered goes on asking for 2.5 s. One that is cut off refuses after 1.5 s, as before.
The first try went by whether the server held every due outcome. That left 18 of 50 refused.

**Tests.** `p1_a_client_that_polls_the_coming_epoch_costs_no_other_its_roster`, `p1_a_roster_is_given_after_a_stall_that_outlasts_a_whole_round`.

**Cost.** A server that has just been cut off refuses 1 s later.
