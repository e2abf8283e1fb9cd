# Showing that the simulator can fail

**The problem.** A million clean epochs mean nothing unless the same runs would have shown a breach.

**Options.** Cargo features or test switches would put the means to turn a safeguard off into the
product. Patch files break whenever a neighbouring line changes. So `crates/adversary/safeguards.toml`
lists small find-and-replace edits that ignore spacing, and `scripts/safeguards` makes them in a
temporary copy. A breach counts only if it is of the expected promise, and the unedited source runs
the same seed cleanly.

**What did not work at first.**

- *No witnesses:* 30 s of storms found nothing, because a random partition seldom matched the sides
  that the twins took. Storms with twins now also split the honest stations along those sides, and
  the breach comes within the first five seeds.
- *A certificate taken after 5Δ:* the liars' late votes came a quarter of a round late, when the
  certificate still reached everybody in time. They now also come a round later than that.
- *Sitting out after a restart*, and *not voting under an old term*, need several nodes to be hit
  within the same few milliseconds, or more lost disks than the storms allow. Each has a scripted
  scenario instead, judged like any other. The first script emptied the witnesses' disks and showed
  nothing: a witness that does not know the roster stamps nothing anyway. Old disks show it.
- *No views sent to the leader* broke no promise in 15 s of search: the epoch takes the slow
  agreement, which is still on time. It guards speed, and is not on the list.

## The second design

Each entry now names a test, nearly always one of the protocol's own, so a removal takes seconds. All 123 were run on `d07a634`, and each
made its test fail. In the first run three of 118 had not:

- *The dealer's proof of its secret.* Every dealing that the test spoiled also had a bad proof of its ephemeral key. One now has only the first.
- *A witness's wait for a new roster (R2).* The attack that it was written for fails without it too. It now has a test of its own.
- *Holding an early chain (A8).* The rule is in two places, and the edit had taken out one.

Eight entries were also put to the simulator, for 30 s each on three threads. It found the breach for seven, which say so in the list.
At first it did not notice the missing lock of C4: no liar that held a permit ever proposed `missed`, and honest leaders cite the lock anyway.
A hoarding witness now does, and the simulator finds the false `missed` at its third seed.

## Removals that no test notices

A later run found entries whose attack passes without the rule. Eleven of them now name a unit test of that rule alone.
`c5-readings-are-repeated` and `o14-dropped-misses` have since got theirs. Why the attacks pass was not traced.
