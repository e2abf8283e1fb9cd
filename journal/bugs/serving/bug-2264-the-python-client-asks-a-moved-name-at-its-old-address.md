# Bug 2264: the Python client asks a source that has moved at its old address

**Found by** an independent test of the fixes to the Python client's lookups.

**How it showed.** A `Reach` is idle while its relay's name gets another address. The next `latest()` raises `Unavailable`, however long ago the move was, and the one after it works. The earlier client did not fail.

**Cause.** `Lookup.addresses` returns old addresses of any age, and only starts the new lookup. A refused connection is not tried again with its result.

**Fix.** A request waits 0.2 s for the lookup that it starts, since an old address that is silent would use up its time. If no address connects, the request waits for a slower lookup within its deadline, and tries the new addresses.

**Left.** With both a slow name server and a silent old address, that one request fails.

**Test.** `test_a_source_that_has_moved_is_asked_at_its_new_address`.
