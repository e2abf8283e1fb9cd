# Bug 174: after one lost request, the page showed ten minutes as the last hour

**Found by** a tester of the clients and connectors, in a browser.

**How it showed.** A longer span was chosen while the signal was gone for a second. The hydrograph kept the shorter one under the longer one's name, so a crest was missing.

**Cause.** The page asked for the new span once, and never compared the span on show with the chosen one.

**Fix.** It asks again at each refresh until they are the same, and the caption says so meanwhile (`web/static/reach.js`).

At first each refresh waited for that answer, so a span that hung made the level up to 10 s late. A tester of the fix showed it, and now none waits (`test_a_span_that_hangs_…`).
Another showed that a refresh still waited for the page's first span, and for one that was asked again because of a gap. Now it waits for nothing but the level (`test_a_history_that_hangs_…`).

**Test.** `test_a_span_whose_request_is_lost_…` in `interop/test_page_faults.py`. **Cost.** A span that is slow to come may be asked for twice.
