# Runs after the changes at the roots

**The full tier,** on `f6c3a92`, seed 108, 20 cores of a machine that ran other basins too: `basin-mixed` signed 772 of 772 epochs on time, `basin-day-64-swaps` 465 of 465, and `basin-day-14-liars` 36 of 36.

**`.ci/run`** on that commit took 39 minutes on 20 cores, with the builds. Two of the checker's 73 tests failed, and both showed faults of the product. Both pass on `743980b`, with the same seed. Neither fix has a test of its own.

- **`split-2-14`:** a cut-off relay was asked for an epoch 1.47 s before its tick. It waited 1.5 s for the witnesses, found the epoch running, and waited its whole period too. The client gave up.
  An unconfirmed question now waits only for the epoch that was running when it came.
- **`day-dead-leavers`:** `order send` gave an erasure two seconds, and then advised `retire` though every station had confirmed. It now waits 15 s unless a confirmation is missing.
  The `lost` epochs in that report fit the scenario having stopped before its last survey.

**`scripts/test`** took six minutes on 32 shared cores, with a partial build. It has not been timed on 8 cores, where it probably still exceeds ten minutes: `attacks` and `orders` are its longest suites.
