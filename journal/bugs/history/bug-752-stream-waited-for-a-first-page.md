# Bug 752: a Python stream from the start waited for the first page (partly open)

**Found by** an independent test of the fixes to the clients.

**How it showed.** Beside a dead source, `stream(after=0)` gave nothing for a new reach's first six minutes.

**Cause.** Only the first page proved where the history begins.

**Fix.** The client checks the witnesses' votes on the record that starts the reach. Servers give only their newest record, and the first epoch follows a deed of any length in it. So after an order or a new sharing the stream still waits. Searching those bytes for the key was rejected: stations write parts of a record.

**Tests.** `test_the_witnesses_votes_take_a_stream_past_missed_epochs_while_a_source_is_down`.
