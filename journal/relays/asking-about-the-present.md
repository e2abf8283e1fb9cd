# A server asks the witnesses about the present

## The problem

Bugs 15, 16 and 40 had one cause. "This roster is in force" and "this epoch is open" deny that there is news, and a server guessed both from its clock.
Each patch had added a guess: a watch for pauses, four kinds of time, rule T4. Six tests were still expected to fail, because a server that is cut off sees just what one sees whose reach is quiet.

## The decision

The server asks after the question has come ([P1 to P3](../../docs/protocol.md#p-the-present)).

| Choice | Rejected | Why |
|---|---|---|
| A round for each batch of questions | A lease | A pause that stops every clock makes a lease any age. |
| A witness names its newest lock | Its newest prevote, as first designed | An outcome takes a quorum of locks, and locks are saved. Prevotes are not. |
| An answer that names an unknown roster does not count | Sending the rosters along | They travel already, and a liar only discards its own answer. |
| The running epoch waits for its outcome, as before | 404 while no quorum has voted on it | That was built first. It broke the documented wait, and cost a round for the commonest question. |
| A relay asks one witness, which asks the rest | A request to each witness | One honest witness stays enough for a relay, and dams use the same route. The others are asked after Δ. |
| Clients' nonces form a hash tree | A flat list | A client's proof grows with the logarithm of the crowd, and paths join across servers. |
| The kept time moves only into the bounds of a round | Taking the median as it comes | One slow round would make a right clock late for a minute, and its streams too. |

## Rationing

`scripts/bench-present`, one full reach on two cores, one run each. A round costs a station 1.3 KB, and it uses 2.1 KB/s unasked.

| A station's rounds under a flood | An honest `roster`: median, worst | Its links | Requests served to 64 connections |
|---|---|---|---|
| 2 a second | 235 ms, 454 ms | 4.8 KB/s | 147 a second |
| 4 a second, as built | 120 ms, 251 ms | 7.5 KB/s | 292 a second |

Two a second was the first guess. By arithmetic it would hold the scenario `http-flood` under the 500 requests a second that it demands.
Four a second take a fifth of the 100 messages in a period that a witness accepts from a station, so many more would put its reports at risk.

## What went

`pauses.rs`, `proven_ms`, `told_ms`, `at_most_ms` and the arrivals behind them, T4 with `behind_ms`, `doubts_roster`, `has_checked_its_clock`, and the stream's handling of leaps.
That is 358 lines of product code and one numbered rule. 746 lines and three rules came, with the route for clients' nonces. So the code grew.
One check remains in streams: a server that starts on a fast clock and hears no witness runs ahead, and must end its streams when they answer.

## Tests that were replaced

| Before | Now |
|---|---|
| `clocks/slow_servers.rs`: five `t4_…` | `clocks/present.rs`: the same slow station, witness and leaver get signed answers. Nothing is told unasked, so the two tests of fast witnesses became `p2_one_lying_witness_changes_no_answer` and `p1_witnesses_whose_clocks_have_jumped_…` |
| `…_gives_the_roster_in_force_while_the_witnesses_are_down`, `…_however_few_witnesses_bring_the_news` | Now rightly refused: `p2_the_roster_takes_a_quorum_…`, `p1_a_relay_gets_a_quorums_answers_…` |
| `…_waits_only_a_moment_…`, `…_still_dates_the_roster_by_its_clock`, `…_brings_no_roster_early`, `…_by_its_newest_outcome` | `p2_the_witnesses_middle_clock_dates_the_roster_…`, `p2_an_outcome_puts_its_roster_in_force_…` |
| Three of a paused server, one of a cut-off one, one of a stalled disk | `p2_a_server_that_was_paused_…`, `p2_a_server_that_is_cut_off_or_stuck_…` |
| `…_far_behind_denies_no_reading`, `nor_does_it_once_it_is_cut_off`, `a_slow_clock_that_late_readings_…`, two `t4_…` of a relay | `p2_a_server_whose_clock_is_behind_…`, `p2_no_wrong_clock_denies_…`, `p3_a_stream_keeps_…`. The old tests bore two and three witnesses lying about the time. The new rule bears one. |

Nine tests in the relay's `api.rs` and `catching_up.rs` keep their assertions, and were given witnesses that answer. The driver's puppet ignores the new event.
`test_watch_goes_on_once_the_clock_…` now stops the witness while the relay starts, since a relay that is answered no longer streams the future.

## The checker

It allows a 503 for `roster`, and `unknown` for an epoch that has not ended, only where the server is out or no quorum of honest witnesses works. So one case of `test_only_a_server_that_has_not_caught_up_…` changed: a cut-off server's `roster`.
It newly forbids a roster or a 404 that no quorum can have confirmed, a roster before its date, and an older roster after a newer one was given anywhere.

## Three smaller repairs

- **`EventSource`.** To go by `Accept` alone would take the 503 from every other client of streams, so a browser is known by its `User-Agent` too.
- **Failed syncs.** A start writes again, in place, each file that the summary does not call full. To write all that it checks would be 64 MB at a witness of 32 reaches. So a full file leaves the summary before it is written to. The tests show the writes, but make no real sync fail.
- **Metrics.** The test had excused `promtool`'s complaint about milliseconds. It now demands success.
