# Bug 255: a witness without history looked done

**Found by** an independent test of the operator's tools.

**How it showed.** Each witness was reinstalled in turn, and `basin fleet` showed `4/4` before it had copied the history. After the fourth, only the relay had the oldest readings. A witness that copies nothing was even healthy.

**Cause.** Nothing that the runbook looks at said anything of history.

**Fix.** A witness warns while it lacks an outcome from before its newest page. `basin fleet`, `status` and `/healthz` show that, and the reach is not called good meanwhile. The runbook waits for it.

**Tests.** `a_gap_before_the_newest_page_is_a_lack_of_history`.

**Cost.** With `backfill_bytes_per_s = 0` the warning may stay for good. `/healthz` is still 200 there, as documented.
