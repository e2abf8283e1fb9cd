# Bug 163: a relay behind a slow link fell behind without limit, and hid a flood

**Found by** a tester of the clients and connectors, on real processes.

**How it showed.** The way from the witnesses carried 6 s of their streams in 10 s. The relay was 72 s behind and healthy, and the cache gave no warning for over a minute after the other relay had one.

**Cause.** A witness counted as heard while any event came, however old.

**Fix.** Each event has its sender's clock. One that has taken over two periods and a second longer than the stream's promptest ends the stream, just as silence for so long does.
A new stream skips what was queued. If it does not open in time, the relay is cut off. Neither clock needs to be right for that.

**Test.** `a_witness_whose_events_come_later_and_later_does_not_count_as_heard`. The tester's case passes.

**Cost.** A stream is also opened again when a witness's clock is set back by so much, or the relay was paused for so long.
