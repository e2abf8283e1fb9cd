# Bug 90: stations wiped a whole pile of sharings in one step

**Found by** a tester of the fix of [bug 50](bug-50-wiping-parts.md).

**How it showed.** `retire` erased 60 sharings. With 25 ms to a sync at the stations, an epoch was missed.

**Cause.** Each station wiped a share and a key for each sharing, at two syncs each, on the reach's own thread. All did so at the same moment. Bug 50's fix had bounded only the witnesses.

**Fix** (`keys/wipes.rs`). A station drops the secrets from its memory at once, and wipes two from its disk in each Δ. The erasure is saved first, so after a crash it wipes the rest.
A leaver destroys its identity only after the last.

**Test.** `k6_a_station_wipes_a_pile_of_shares_a_few_at_a_time` in `adversary/tests/attacks/old_secrets.rs`. It fails with the safeguard `k6-stations-wipe-in-turns` taken out.
The case that first showed it was run again twice on real processes: every epoch was signed, the slowest in 439 ms.

**Cost.** The last secret of 60 sharings stays on a disk for 9 s after the erasure. One sharing's share and key go at once, as before. No format changed.
