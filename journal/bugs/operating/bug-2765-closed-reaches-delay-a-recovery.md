# Bug 2765: each closed reach delays a recovery by seconds for each lost witness

**Found by** an independent test of the core, in the fix of bug 2560, which brought it.

**How it shows.** A basin has one open reach and three closed ones. Two witnesses are lost, and their addresses answer nothing. `basin recover` took 51 s, and 26 s before that fix. The open reach signs nothing meanwhile.

**Cause.** `check_leavers` in `crates/basin/src/authority/closed_reaches.rs` asks each lost witness about each closed reach in turn, and each question waits 3 s.
By the code, that time counts against `--timeout-s`, so under 30 closed reaches would use up the default of 180 s. That was not run.

**Fix.** It asks up to 32 at once. That was not timed again.

**Test.** None. It was timed on real processes, with a listener that never answers at each lost witness's address.
