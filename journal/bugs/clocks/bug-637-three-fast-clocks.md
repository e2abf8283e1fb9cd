# Bug 637: streams ran into the future beside three fast clocks

**Found by** an independent check of a record of requests.

**How it showed.** Three fast witnesses, or two beside a dead one, moved the time of every server. Streams gave the coming epochs as `unknown`.

**Cause.** A server took the middle clock of any quorum.

**Fix.** A server takes no step forwards of over two periods while one witness's clock agrees with its own, and no outcome is later than its time. If the step is right, the next outcome shows that. So a slow server beside one liar is still corrected.

**Tests.** `p3_fast_clocks_move_no_time_that_a_witness_shares_until_an_outcome_bears_them_out`.

**Cost.** A server with a slow clock waits 500 ms once for a dead witness.
