# Bug 1831: a starting witness said `unknown` of readings that it had served

**Found by** a test of a witness with 258 reaches.

**How it showed.** For up to 7 s after a start, the newest readings were `unknown`, and `/v1/reaches` lacked reaches.

**Cause.** The server answers before each reach has put its journal's outcomes back (D3).

**Fix.** Until then it refuses, with 503, a question that covers a gap, and lists the reach as `unavailable` under its pinned key.

**Test.** `a_server_that_has_yet_to_read_its_journal…` in `crates/relay/tests/relay/unreadable.rs`. It was not tried on a witness of hundreds of reaches.

**What is left.** The list lacks the reach for one more commit, between the reading of the journal and the publishing of the key.
