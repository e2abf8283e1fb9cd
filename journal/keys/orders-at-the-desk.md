# Orders at the desk: plan, sign, send

## The problem

A day of 64 swaps took about 200 commands, and two dead stations in one reach took three visits to the offline key. There were also two sets of
safety checks: `order swap` refused a second exposed leaver where `swap` only warned, and only `swap` looked for the newcomer.

## What was built

Every command now drafts a list, checks it, signs it and follows it, with the same code. The witnesses judge safety, so the commands only refuse slips.

| Question | Options | Choice |
|---|---|---|
| What the signer needs | Its own charters and rosters; or all in the plan | All in the plan. The log now makes the rosters, so the signer's copy would always be old. The chain proves itself, and a list for a false charter counts nowhere |
| The expiry | The desk's clock; the witnesses' | The witnesses'. Plans made with a clock a year ahead or behind both work |
| Resuming `send` | A state file; the rosters | The rosters. A step is known by its change, so a sender also follows a step that a later list has taken over |
| A new list cancels the last | The operator repeats what is wanted; the plan does | The plan does, and `cancel` opts out. Otherwise a theft at noon would drop the morning's waiting swaps in silence |
| `swap` must refuse and change no roster | Sign, then cancel; foresee | Foresee. A cancellation can lose to a locked step. It is kept for a wait that arises only after a list's first swap |
| Lists of `swap`, `set`, `move`, `retire` | Last for days; end with the command | End with the command. A move that is enacted hours later leaves a witness at the wrong address |
| A swap that `plan` foresees waiting | Refuse; warn | Warn. One station that is offline for a minute would otherwise block the plan for all 32 reaches, and the wait is safe |
| The key's encryption | scrypt; PBKDF2 | PBKDF2, 600,000 rounds. `openssl` limits scrypt's memory, and should be able to read the key |

## Figures

Real processes on two shared cores, with a period of about 5 s, one run each. No epoch was missed.

| Run | Time |
|---|--:|
| `swap --list`: 64 swaps over 32 reaches of 5, two dead leavers in each | 27 s |
| `swap`: one witness in those 32 reaches | 27 s |
| 3 reaches of 30 with 14 silent liars, two of whom leave each: plan, sign, send | 0.23 s, 0.03 s, 22 s |

## Wrong guesses

- **That a dead station loses its link at once.** That takes 30 s, so a list given just after two deaths would have swapped one and stranded the other.
  The count of stations heard shows a death within an epoch, and `swap` now waits until it can name every station that is not heard.
- **That `swap` may return when the erasure is settled.** A scenario killed a station in the next instant, before it had signed that its old share
  was gone, and the next swap was rightly refused. The commands now give those signatures up to 3 s.
- **That one word, `guarded`, could serve for a witness's archive too.** A column filled with `yes` would have skipped the wait for the history.
- **That the limit of 64 steps would refuse a huge list.** A list of 150,000 rows was still being routed after a minute. Routing now counts rows.

## What went

Receipts, `--after-s`, `--despite-no-epochs`, the clock checks, `.signed` files, `presence.rs` (410 lines), the signer's checks of history, parts
and quorums, and the authority's own call to a new witness, with its budget in the transport. `basin/src/authority` lost 2,500 lines and gained 3,100.

## Tests that were replaced or deleted

| Old test | Now |
|---|---|
| `r2_another_copy_of_the_charter_gets_no_second_order_of_one_number` | `o2_of_two_orders_with_one_number_only_one_makes_a_roster` |
| `a_roster_that_was_signed_is_the_only_one_of_its_generation` | `o1_an_order_that_was_signed_and_withheld_is_killed_by_the_next` |
| `an_order_is_dated_after_the_roster_before_it_has_provably_taken_hold` | Deleted: the log dates rosters |
| `r1_the_operator_can_seat_a_station_that_has_not_called` | `o8_the_operator_can_take_a_station_out_though_no_newcomer_has_called` |
| `r1_a_dead_leaver_is_removed_when_…`, `r1_a_swap_that_has_stopped_the_reach_…`, and the expected failure `r1_a_dead_witness_is_not_joined_…` | `o5_a_dead_witness_is_not_joined_by_a_newcomer_that_can_only_call_out`: the reach never stops |
| `r1_no_witness_is_removed_for_a_newcomer_that_no_station_reaches` | Stricter: the newcomer is not even added |
| Six tests in which the offline signer refused: old shares, an erasure, quorum, history, parts, founding | The order is signed and sent, and must have no effect |
| `k8_a_dead_witness_is_replaced_but_not_released_…` | Two stations lose their disks and marks, in place of two witnesses, who would now settle the open epochs |
| Two clock tests in `test_authority_clock.py`, which expected refusals | The same commands must succeed, and put no roster off |
| `test_the_documented_change_of_authority_can_be_run_again` | The first run is killed when its roster appears, and not after 1 s |
| Unit tests of receipts, `register.rs`, `presence.rs` and the call to a witness | Deleted with their code |

The checker's scripts give `--despite-old-shares` for a lying leaver, for swaps among liars with no `retire` between, and in the ordeals. The rig in
`promises/` gives it always, and its `dated_swap` scenes now wait for an adopted list in place of a roster. No judge was changed.

## Later: stations that keep their link

`swap` knew only how many stations were unheard, and after 40 s went ahead, since they might only lack a gauge. A station that kept its link and said nothing thus let a list's first swap stand, and stranded the second.
It now takes each station's state from the witnesses' health reports: one that is `offline` counts as absent, and one with `no-gauge` does not.
It also looks for a death whenever any swap follows an erasure, and not only when a list has two leavers.
A first version went ahead after a period and a half if every station was still counted as heard. Under load it once signed just after two deaths, so it now always waits three periods.
A first test paused a station, and passed without the change: a paused station loses its link within seconds. The test now uses the liar `silent`, with which the earlier program left one swap standing.
A liar that works until the first swap cannot be known beforehand, so the cancelling list stays for that. To refuse every list with two leavers of one reach would refuse an ordinary day.
