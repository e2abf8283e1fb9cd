# Bug 2762: a relay that lacks a closed reach's end frees its last witness

**Found by** an independent test of the core, beside the fix of bug 2561. It was there before that fix.

**How it shows.** The only relay is paused while a reach closes. Four dead witnesses are replaced, and the fifth moves. The relay resumes, and cannot find that witness.
`basin swap` then replaces the fifth, which has the only copy of the reach's last 50 readings. If that witness has not moved, nothing is lost. That breaks P13.

**Cause.** `is_served_by` in `crates/basin/src/authority/closed_reaches.rs` takes any answer to `latest` for a whole copy. A server that has once caught up gives `latest` for good, however far behind it falls. The check of a dead leaver goes by the same function.

**Fix.** A server counts only if it does not lack the epoch before the closing. A gap further back still passes.

**Test.** `interop/test_closed_reach_beside_a_stale_relay.py`, with a control.
