# Bug 382: "the erasure is settled", with nothing erased

**Found by** an independent test of keys and membership.

**How it showed.** After a witness's swap, a `retire` row named one of two dead stations. `order send` returned 0.

**Cause.** "No sharing can be kept" counted as done. A sharing also counted as current though a removed witness had parts of it.

**Fix.** Success takes a proved record without the older sharings, by the witnesses' own rule of what is outdated. The wait fails once its list has ended.

**Tests.** `an_erasure_is_done_only_once_the_older_sharings_are_gone`.

**Cost.** None.
