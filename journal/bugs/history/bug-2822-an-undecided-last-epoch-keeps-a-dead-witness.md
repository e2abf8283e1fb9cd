# Bug 2822: a closed reach's undecided last epoch keeps a dead witness

**Found by** an independent test of the fix of [bug 2762](bug-2762-a-stale-relay-frees-a-closed-reachs-witness.md), which caused it.

**How it shows.** A reach closes while two of its three stations are down. Three or five witnesses are down over its last epoch, which so stays undecided. Later a witness dies.
`basin swap` refuses to replace it, and says to start a relay, although the relay is up and serves the reach. `basin recover` refuses too, while the open reach signs nothing.

The swap was refused in three runs of three, and passed in two of two with earlier programs. It passes if the witnesses or the stations stay up, and once the stations have returned. The recovery passes with `--despite-lacking-history`. Nothing is lost.

**Cause.** `has_the_last_epoch` in `crates/basin/src/authority/closed_reaches.rs` takes every 503 for a server that lacks the epoch. Every server answers 503 for an undecided one.

**Fix.** It accepts an answer that has `"undecided": true`.

**Test.** `only_an_outcome_that_another_server_may_have_is_a_gap`. The scene rests on a race, so it is not in CI. It passed on real processes, in one run.
