# Bug 50: erasing a pile of sharings stalls the witnesses

**Found by** the reviews of the last release.

**How it showed.** `retire` erased 60 sharings at once. Each witness wiped 1,741 parts in one step, and with 2 ms to a sync an epoch was not signed in time.

**Cause.** A wipe takes two syncs on the reach's own thread, and one upkeep did them all.

**Fix** (`log/mod.rs`). A witness wipes eight parts in each Δ. It gives out none of an erased sharing meanwhile.

**Test.** `k6_a_witness_wipes_a_pile_of_parts_a_few_at_a_time`, in `adversary/tests/attacks/old_secrets.rs`. It fails with the safeguard `k6-wipes-in-turns` taken out.
The case that first showed it was run again on real processes, beside a compiler on the same four cores: all eight epochs from the erasure on were signed, the slowest in 590 ms.

**Cost.** Those 1,741 parts stay on a witness's disk for up to 33 s after the erasure, and one sharing's for half a second. No format changed.
