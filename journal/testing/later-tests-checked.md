# The tests that changed with the later fixes, checked

This continues [the first check](changed-tests-checked.md), from commit b1cb535e to 1a706ea0. A model that wrote none of these changes compared each test, judge and safeguard with its earlier form.
It built and ran nothing, so each verdict comes from reading the code. Every test that has gone now has a successor.

## Eased

| Test | Change | What it could hide | Since the check |
|---|---|---|---|
| Every test of four witnesses in `interop/` that had a period of 1,500 ms | The period became 1,650 ms | Failures under power cuts and steps of the clock that need a tight period | All are restored |
| `a_relay_that_is_cut_off_together_with_one_witness_…` | The witness heard the others to the end | A relay that stays healthy behind that cut | The witness is cut off again |
| `known_issue_witnesses_that_restart_in_the_dark_mark_…` | Deleted. Its successor restarts them two epochs later, and leaves one more station up | A restart before the stations' time is saved | Restored, as a test that must pass |
| The audit of the ordeals with a lying witness | A level out of range in one partition became an expected failure, from the tick before the cut | A wrong level in an epoch that had its honest reports | It begins with the first tick after the cut |

## Demand less, for a recorded reason

| Test | Change | Bug | Remark |
|---|---|---|---|
| The audit of `ordeal-mixed` and `ordeal-led-by-hoard` | The rest of that expected failure, where 14 lies face 8 honest reports | 682 | **The campaign now succeeds with that failure.** It is printed and keeps its evidence. The tolerance and every other demand stand |
| `flagged_gauges_do_not_help_two_lies_…_far`, `seven_liars_are_outvoted_…` | The first became an expected failure. The second demands a level again | 500 | **A wrong level is possible again.** The fix of bug 297 was undone, since it let liars block a reach |
| `known_issue_damage_that_keeps_…` | Rot must be found before a witness is removed, not at every start | 590 | Until then, or a scrub, the index still claims the epoch |
| `known_issue_a_thousand_addresses_…` | The site must have the token | 611 | Same flood |
| The other relay tests with one stand-in for a witness | It passes on the others' answers | 634 | Same assertions. One witness alone no longer suffices |
| `one_witness_cannot_make_a_relay_…` | Demands that the relay is not confirmed, then sets it as caught up | 634 | Same demands of `roster` |
| `a_sudden_flood_waits_only_…` | No longer demands that a near level is taken without proof | 530 | That was the bug |
| `promises/evidence.py`, `by_date.rs` | A stepped history may be refused for a gap | 639 | The refusal is judged as `unknown` of the epoch that it names. An unasked `unknown` row now fails |

## As strict, or stricter

| Test | Why |
|---|---|
| The `limit_` tests that became `known_issue_` tests | Same faults. Each must fail with its own message, after its other bounds have passed |
| The other expected failures that now pass | Each demands the right behaviour. Those of a restored authority and of `may-restart` became assertions in command-line tests. Reports that wait for over a day keep an expected failure |
| `t2_witnesses_that_all_restart_…`, `o14_a_reinstalled_witness_…`, `a_relay_takes_one_witnesss_latest_…` | Each demanded or allowed a limit, and now demands the right behaviour |
| `a3_witnesses_that_hold_different_readings_…`, questions for `roster`, `alerts-stale-relay-ends-nothing` | The lost votes are back, only a 503 is retried, and each guard has an entry |
| The three attacks of bug 505 | They now reach the rules that they test |
| The rise in `waiting.rs`, 90 mm and not 400 | The overtime no longer hides a short wait |
| Safeguards that name another test, mostly a unit test | They remove the same rule, and the attacks stay. But those attacks passed without it, so they do not show that it is needed. `b3-timely-offers` removes one guard, not two |
| The Python client's histories and recoveries, the page's gaps, the median gauge, `test_upgrade.py` | Each demands the new exact answer |
| The simulator | It gains two faults, and its judge is unchanged |
| The tests of the judge and of a plan's causes | Only moved |
| Golden messages, addresses in the transport's tests, the other safeguards | No sample changed. The rest follow the code |
