# Bug 33: a complaint of a dealer that has left

**Found by** the reviews of the last release.

**How it showed.** Two lying stations stopped the log for up to a day: no page, and no plea heard.

**Cause.** A leaver signed a bad dealing for the plan of its own swap, and its fellow complained. Each leader then found a plan due. But a record forgets a barred dealer
that can deal no more, so no other witness found the cause, and that plan took every round.

**Fix.** The complaint itself is the cause (`is_due` in `keys/planner.rs`).

**Test.** `k2_k3_a_complaint_of_a_dealer_that_has_left_does_not_stop_the_log`, in `adversary/tests/attacks/dealings.rs`. The review saw it fail on 6cf2866.
Its lying accuser now copies its key before the swap, since the honest code may erase it ([bug 31](bug-31-spent-keys.md)). Safeguard `k2-a-departed-cheat-is-a-cause`.

**Cost.** One more sharing for each such leaver. No format changed.
