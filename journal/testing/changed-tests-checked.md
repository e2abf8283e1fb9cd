# The tests that changed with the fixes, checked

A fault test may not be eased, and a wrong one may only be replaced by one as strict. A model that wrote none of these changes compared each test with its earlier form.
It built and ran nothing, so each verdict and example comes from reading the code. Every test that has gone has a successor.

## Eased

| Test | Change | What it could hide | Does the behaviour break the brief or the contract? | To make it strict |
|---|---|---|---|---|
| `no_shape_of_lies_blocks_…` | With several gauges flagged among under 22 reports, honest gauges differ by 100 mm, not 500 | Liars blocking an epoch beside flagged gauges | **Both.** See the example below. Bug 297 records the cost | Put 500 back. That should pass, since trimming never moves the median of these lists |
| The audit of `ordeal-mixed` | Excuses a level out of range in every epoch with over 14 faults. The tolerance is still demanded. The failure is printed, never demanded | A wrong level with 15 honest reports against 14 lies, where an exact one is promised. Also the return of the fault at 14 against 14, which this audit found | The traced case, 8 against 14, breaks the brief's range but not the contract. It is a known issue | Excuse only epochs in which lies outnumber the honest reports on the signing side, as the flag's own description says |
| Questions for `roster` in `swaps.rs` and `authority.rs` of the command-line tests, `test_cached_answers.py` and `test_data_directories.py` | One try became three, or two epochs and 1.5 s. Any error is retried | A 500, a dropped connection, or a 503 though a quorum is up | No: a 503 is allowed after a restart or without a quorum. Bug 442 records the change | Retry only a 503, and ask once of a server that has been up all along |
| `a3_witnesses_that_hold_different_readings_…` | Two witnesses lack only the earlier of the last two readings, and lose no votes | Missed epochs while two witnesses lack the outcome of one that is already signed | No: those two are losing messages. But bug 295 records a cost only for an epoch that cannot be settled | Keep the old faults in a second test that bounds the wait, and record that cost |
| The fuzzer's check of blame, in `fuzz/machines.rs` | A forged word of wiped shares must now go unblamed. It still must not be saved | A liar that has such signatures checked without being blamed | No. The old demand became wrong with bug 303, since an honest peer may know of another recovery | Record it as that bug's cost |
| The safeguard `alerts-stale-relay-ends-nothing` | Removes two guards, where it removed one | The loss of the check of freshness alone | No | One entry for each guard |

**The example.** Fourteen liars are silent. Nine honest gauges read 0, three of them flagged, and seven read 150 mm. That gave a reading, and now gives a miss.
The gauges are well within the tolerance, so the guarantees that the contract cites owe a reading. The README and the table of limits speak of misses only in a steep flood.

## Follow a deliberate and recorded cost of a fix

| Test | Change | Bug | Remark |
|---|---|---|---|
| `promises/evidence.py`, `by_date.rs` | A step may have an `unknown` row before its reading. EDR refuses a span with a gap | 341 | The judge checks those rows and their order. **The contract gives a step only its first signed reading**, as does `step` in `openapi.yaml`, so a rig that is written to it fails |
| `seven_liars_are_outvoted_…` | Eight flagged gauges give a miss, not a level | 297 | Only nine stations are honest, so the brief asks for a miss |
| `s4_…settled_late`, now `c6_…settled_late` | Later epochs are missed, where none was | 295 | It demands the exact count, five at most, and now the order too. A longer delay still breaks the brief's order, as a known issue |
| `r3_an_epoch_that_is_left_open_…` | The swaps begin after seven epochs, not three | 295 | Same assertions. It no longer swaps during the wait |
| Syncs in `test_power_cuts.py` | Two and four an epoch, not one and three | 247, 248 | |
| `c5_a_mark_that_cannot_be_copied_…` | A vote now fails | 247 | Other saves must still succeed |
| The first reading in `test_dam.py`, and the dam's unit tests | Wait for the datum, or take it as confirmed | 207 | Same level, epoch and alarm. New tests cover the wait |
| `each_change_in_a_flood_…` | Raises a stage by less | 340 | A stricter test has the old case |
| `an_interrupted_init_…` | Moves more files aside | 246 | |

## As strict, or stricter

| Test | Why |
|---|---|
| `sim/conduct.rs` | It passes over a rival only if the station's rosters have forked from those that signed it. The station cannot verify such a rival |
| `o14_a_permit_of_a_dropped_roster_…` | The signer is shown the roster that it drops. Same assertions, and a new test demands a refusal otherwise |
| `d3_…`, and losses in `test_power_cuts.py` | A station's newest reading is no longer excused. The cuts are still random, and print their seed |
| `c5_an_open_epoch_outlives_…`, `r4_a_station_drops_…`, `a2_radios_that_stall_…`, `flagged_gauges_do_not_help_…` | Each demanded a limit, and now demands the right behaviour under the same faults |
| `c5_a_sync_takes_in_…`, `a6_a_station_that_was_paused_…`, `k1_past_keys_…` | One more assertion, a longer watch, and a second sender |
| The `limit_` tests that became `known_issue_` tests | Same faults. Each must fail with its own message, after its other bounds have passed. The one of liars who make up the 16 no longer counts its readings |
| Unwritable evidence in `test_dam.py` | A file blocks the directory, which a dam would now make again |
| `test_openapi.py` | Only a new route may answer 400, as the other routes with a range do |
| The checker's last survey; skips and ports in `interop/` | It asks for more epochs and excuses none. A skip now fails in CI |
| Damage to old files, in the archive's tests | Zeros that a start cannot see replace a cut. A new test cuts a file of outcomes, but not a volume of pages |
| The order of relays in `nginx.rs`, a remounted gauge, codes for no data, files of proofs | Each demands the new exact answer (bugs 336, 205, 192, 463) |
| Blank marks in the protocol's rig, reports with a scale, golden messages, the replay's unit tests, the other safeguards | They follow the code and the formats |
| The fix for a full link (bug 460) | It only adds tests |

## Since the check

The first two eased tests were restored: the spread is 500 mm again, and `ordeal-mixed` has no excuse, so it can fail. The README has the example. The other four were [mended later](later-tests-checked.md).

`a3_witnesses_that_hold_different_readings_…` has since got its lost votes back. `a3_witnesses_that_hear_of_no_outcome_…` has all the old faults, and demands that they cost exactly five epochs.
