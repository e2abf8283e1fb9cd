# Bug 721: `fleet` did not name `basin vouch`

**Found by** an independent test of the protocol.

**How it showed.** A witness abstained beside a dead one, and `fleet` showed no warning of it.

**Cause.** `fleet` dropped every warning that named a dead witness, to be rid of `cannot reach w4`. And it is told only 120 characters, while the commands came at the end.

**Fix.** It drops only `cannot reach`. Each warning of an abstention begins with the command.

**Tests.** `a_warning_that_names_a_dead_witness_…` and `test_a_reinstalled_witness_beside_a_dead_one_…`.
