# Runs after the new agreement

| Commit | Run | Result |
|---|---|---|
| 11ff80ec | `.ci/run`, stopped at the checker | The package's test failed: it ran `postinst` without the installed program. The test was mended |
| 002f3895 | `.ci/run`, 26 minutes on 32 cores with a warm build | All passed but `absent-at-first`: see below |
| 002f3895 | The ARM stations under emulation | Passed |
| 97304999 | `absent-at-first` on the same seed, and the relay's tests of the present | Passed |
| 97304999 | `scripts/promises --seed 271`, all 80 scenarios | Nothing was broken within the documents' conditions. All 64 planted breaches were seen |
| 97304999 | 2,016 real epochs among `patient` liars on `field` | 3 late, none wrong, p99 3,963 ms |

**`absent-at-first`.** With one witness dead before a reach's first epoch, a relay called future epochs `unknown`.
A round of questions counted as complete only if the next epoch was open or all four had answered, and neither can be so then.
So each round took 500 ms at a witness and 1 s at a relay, and a question behind another ran past its 1.5 s.
A round is now complete once the reach's first epoch is open. The slowest of 121 such answers then took 4 ms. No test of its own pins this.

**The late epochs.** Two were their reach's very first. The benchmark first heard one of those in its closing survey; when it was signed was not traced.

**Still open in `basin fleet`.** Seed 257's P102 did not recur, and nothing was changed for it: two killed flooding liars showed `late` for over four epochs.
