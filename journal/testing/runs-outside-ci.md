# Runs that CI does not make

All were on or just after `b1cb535e`, on a machine that other builds and tests shared.

| Run | Result |
|---|---|
| `scripts/campaign long --seed 4411`, eight at once on four cores | 62 of 68 passed. Six of the seven ordeals failed |
| `ordeal-hoard` and `ordeal-mixed` on that seed at `c7a07ac3`, alone on four cores | The first passed. The second failed only by [its known issue](../bugs/testing/bug-682-ordeal-mixed-expected-failure.md), in two epochs |
| `scripts/slow-tests`, at the lowest priority | The nine simulated tests passed. The one on real processes missed an epoch of 1 s. It passed at `c7a07ac3` on two cores of its own |
| `interop/packages`, built without link-time optimisation | All four passed: ARM, systemd and both upgrades |
| `scripts/safeguards` | It [could not start](../bugs/testing/bug-686-safeguards-could-not-all-run.md). Once mended, it tried 430 of 434 removals, and 25 failed no test. For about 130 of them it skipped its control run |

**The ordeals.** All six streamed events late, and one also failed to confirm the present. A build had been given the same four cores meanwhile.
Each recorder stalled over 700 times, for up to 2.2 to 6.1 s. In the quiet run it stalled 23 times, for 140 ms at most, and nothing was late. The other four were not run again.
That the slow test missed its epoch for want of the processor is inferred, and was not measured.

**The safeguards.** Where it was traced, a later rule also stopped the attack, or the test's assertion matched something else. 23 of the 25 now fail a test, and [two are left](removed-safeguards.md#removals-that-no-test-notices).

## Repeated runs, at or just after `ee046f12`

| Run | Result |
|---|---|
| `test_a_witness_that_lies_about_the_present_changes_no_answer`, ten at once on three cores | 60 of 60 passed. At `5c9e514c`, 3 of 60 failed |
| The node's driver test, up to 60 at once, and 120 of those runs beside 12 busy loops on one core | 720 of 720 passed. So its one earlier failure is still untraced |
| `ordeal-seven-witnesses --seed 4411`, on three cores | Passed |
| `basin-sim`, on the rules of bugs 722 and 723 | No breach in 653 default seeds, or in 316 fresh storms with a lying witness |
