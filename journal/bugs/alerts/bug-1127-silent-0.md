# Bug 1127: every silence before a relay's first reading had one id

**Found by** an independent test of clients' records against the promises.

**How it showed.** Such notices were all named `silent-0`, with different dates, so a receiver dropped the second.

**Cause.** The id holds the time of the last reading, and there was none.

**Fix.** The relay's start stands in for it.

**Tests.** `each_silence_of_a_relay_without_readings_has_an_id_of_its_own`.

**Cost.** Each relay gives that silence an id of its own.
