# Bug 885: Python's stream took a failed request for "no page"

**Found by** an independent test of the clients and connectors.

**How it showed.** By reading, and then beside a mock: after a recovery, a busy source made the stream pass over unknown epochs of any age.

**Cause.** Every failure of `pages/latest` was taken for that of a young reach.

**Fix.** Only the server's own "no page is known yet" is.

**Tests.** `test_a_stream_goes_on_after_a_recovery`, whose mock now refuses as a server does.

**Cost.** The stream asks again a second later.
