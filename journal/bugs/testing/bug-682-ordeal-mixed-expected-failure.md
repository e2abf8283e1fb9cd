# Bug 682: `ordeal-mixed` failed for a known issue, which could hide others

**Found by** the campaign, on seed 9107.

**How it showed.** Four readings were out of range in one partition.

**Cause.** That partition leaves 14 lies against 8 honest reports, which [no rule mends](../../testing/wrong-answers-that-stay.md).

**Fix.** The audit still demands the range there. If only that fails, and only in that partition's epochs, the run is reported as `XFAILED` and keeps its evidence. The tolerance and every other demand must pass. Whether it fails depends on the liars' draw, so a pass is no error.

**Tests.** `checker/tests/test_known_issue.py`.
