# Bug 784: a `cancel` that came too late still returned 0

**Found by** an independent test of the operator's tools.

**How it showed.** Orders were signed, and then a `cancel` to kill them. The first were sent first. The `cancel` said that all was carried out, if they were a `retire`, or if another step had been waiting.

**Cause.** An erasure makes no roster, and only a `retire` that the plan saw was looked for. Bug 618 had ended the test of rosters for any `cancel` that took something back.

**Fix.** A `cancel` notes the oldest sharing, and fails if that is erased without every station's confirmation. It fails for any roster that an earlier list has made since the plan. Only an eviction keeps bug 618's exception.

**Tests.** The two tests `a_cancellation_is_late_for_…`, in `authority/draft/tests.rs`.

**Cost.** The sender cannot tell a wanted order from an unwanted one, so it fails for both, and says so.
