# Bug 163: a relay behind a slow link fell behind without limit, and hid a flood

**Found by** a tester of the clients and connectors, on real processes.

**How it showed.** The way from the witnesses carried 6 s of their streams in 10 s. The relay was 72 s behind and healthy, and the cache gave no warning for over a minute after the other relay had one.

**Cause.** A witness counted as heard while any event came, however old.

**Fix.** Each event has its sender's clock. A witness does not count as heard while its events take over two periods and a second longer than the stream's promptest did, and are of epochs that the relay holds to be old.
The witness's clock alone can bring about the first, and a step of the relay's the second. A relay whose clocks both run fast, until they have gained that much, counts as cut off while it also lacks an outcome that seems due.

**Broken, and mended.** The first fix ended such a stream. A tester of it showed that behind a steady delay of 14 s no new one opened, so the relay got nothing, and never warned. Now it keeps the stream.

**Test.** `a_witness_whose_events_come_later_and_later_does_not_count_as_heard_but_is_listened_to`. Both testers' cases pass.

**Cost.** Such a relay is not healthy, and asks the stations for rosters, as one that is cut off does.
