# Bug 99: a page was recorded a moment before its key was pinned

**Found by** the fuzzer of the live station.

**How it showed.** One answer to a greeting brought a new station both the founding and a page. The page was genuine, but was recorded while no key was pinned. No answer was wrong.

**Cause.** The key was pinned only by the upkeep that follows the message.

**Fix.** It is pinned before the first page is recorded.

**Test.** `fuzz/regressions/station-page-before-pin`, which `old_crashes_stay_fixed` runs.

**Cost.** None.
