# Bug 2264: the Python client asks a source that has moved at its old address (open)

**Found by** an independent test of the fixes to the Python client's lookups.

**How it shows.** A `Reach` is idle while its relay's name gets another address. The next `latest()` raises `Unavailable`, however long ago the move was, and the one after it works. The earlier client did not fail.

**Cause.** `Lookup.addresses` returns old addresses of any age, and only starts the new lookup. A refused connection is not tried again with its result.

**Fix to try.** If no old address connects, wait for the running lookup within the deadline, and try the new addresses.

**Test.** None yet.
