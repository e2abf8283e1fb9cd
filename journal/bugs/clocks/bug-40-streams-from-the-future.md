# Bug 40: a clock that ran ahead silenced streams

**Found by** the reviews of the last release.

**How it showed.** A relay's clock was an hour ahead for seconds. Its streams said `unknown` of that hour and then nothing. So did every new `/v1/stream`, and every client that resumed with the last id.

**Cause.** A stream's cursor followed the wall clock forward and never came back, and any `Last-Event-ID` was believed.

**Fix.** A cursor follows a leap of over a period only once an outcome bears it out, and goes by the monotonic clock until then. So an open stream goes on with each true epoch, once.
A stream that was opened while the clock was ahead ends when it is set. An id more than one past the open epoch is ignored. `basin watch` forgets such an id too; `basin dam` never resumes.

**Tests.** `interop/test_clock_steps.py` (an open stream, new streams, `watch`), and `a_stream_that_resumes_from_the_future_starts_with_the_next_outcome` in `relay/tests/relay/api.rs`.

**Cost.** A client that was given ids from the future gets them again when their time comes. If a clock that was behind is set while the server gets no outcomes, its open streams lag until it gets one.

**Left,** as the promise check found. A server whose clock is ahead says `unknown` of an epoch that is open or still to come, where 404 is owed. It sees the same as one that is cut off, or whose slow clock
has just been set right. A 404 from those would deny a saved reading, and `unknown` denies nothing. `a_server_whose_clock_is_ahead_says_nothing_of_an_open_epoch` is expected to fail.

So no whole fix exists. A server that is in touch could ask the witnesses for the time at each such question. That was not built: with one slow clock and one liar among them it would deny a saved reading,
where it now says truly that it cannot tell. Outcomes cannot stand in for that. They prove that a time has come, never that it has not, and a liar can pass them on late.

**Found later,** by the same check: such a server gave the next roster before it was in force. The question now waits up to 1.5 s for an outcome to bear the roster's date out.
After that it goes by its clock. A first fix waited without limit or refused, and was undone ([bug 15](../recovery/bug-15-old-disks.md)).
A second went by the outcomes if the clock was far ahead of those. A tester of it got the old roster from a server with a right clock, which had been paused and so got its outcomes late. That was undone too.
Tests: `a_server_whose_outcomes_came_very_late_…` and `a_server_waits_only_a_moment_…` (`crates/relay/tests/relay/present.rs`).
Cost: that wait, around a roster's date.

A clock that is ahead by more than the wait still brings the next roster early. It shows what a right clock shows where outcomes are late, as missed ones always are, and there the new roster is owed.
`a_clock_that_is_a_little_ahead_brings_no_roster_early` is expected to fail.

A run of that check on this fix met a station that started on an old disk with a slow clock. It took a true `Last-Event-ID` to be from the future, and sent 19 epochs again.
Until it has heard from the others, a server now answers such an id with 503 (`a_server_that_has_heard_nobody_takes_no_id_…`).
