# The authority proposes, and the log enacts

## The problem

The offline authority dated each roster by itself, so every safety check had to run at a signer that sees nothing. Four open bugs came from that.
A signer restored from its backup could sign two rosters of one number (24). A run of swaps could leave two leavers' disks with shares of one sharing (44).
A new witness that no station could reach stopped the reach (164). The thief of a replaced key could lead a sleeper away (167).
And a day's 64 swaps took about 200 commands, because each roster needed a receipt for the last.

## Options

| Option | Why not |
|---|---|
| More checks at the signer | Its evidence is hours old by the time the order arrives |
| Witnesses countersign each roster, once for each number | Two rival orders could split them for good |
| The log settles each roster, from a signed list | Chosen. Rules O1-O11 |

The price is that a forked log forks the rosters, and that a stuck log changes none. So it rests on abstention (C5), and on `basin recover`.

## Where the built rules leave the plan

- **The bridge is not signed.** The plan had the authority sign one last old-format roster, which nodes pin. Every reach would have needed that trip, or its charter a marker.
  Instead a node takes old-format rosters only from its own files, or on two witnesses' word. That has the limit which the plan accepted anyway.
- **A plan outlives a roster that changes no station.** At first every roster ended the plan, as before. But steps now follow each other in 10 s, and a plan fails only after 20 s.
  During four witness swaps a station without a share waited 103 s for the older sharing's turn, where the test allows 50.
- **A swap waits until the last newcomer has been dealt to,** for the same reason. That is argued, and has a unit test; no simulated run lost the key without it.
- **The date counts from the round's start,** and is a period or three rounds away. From the round's end it would be 1.2 s later at the defaults, but would bear fewer wasted rounds where the period is short.
- **Nobody signs its oldest secret on joining.** The rosters show when a station joined.
- **A step may waive R4's waits,** as the flags of `order remove-witness` did. Otherwise one liar that never confirms would block the second of two witness swaps for good.
- **A version step needs quorums that speak it,** whoever is excused, and at most 14 seats can be vacant. Either mistake would end the reach.
- **Only `ready` travels in the record.** Confirmations and words on wiped disks are posts, which every witness gets anyway, and which must outlast their authors.

## Formats

A state without orders is encoded as before: the tag of its last field has a third value that says that orders follow. A new amendment begins with a zero, which no old one does.
So no stored record, lock or roster changes its digest. A list is signed as the hashes of its steps, so a roster's proof is 4 KB at most where the list may be 32 KB. A message now has 8 rosters, not 32.

## Figures

In the simulator, at the default timing, from the list's adoption until its last roster holds. No epoch was missed.

| One list | At first | With the earlier date and positions |
|---|--:|--:|
| Two dead, guarded stations of 30, cellular links | 19 s | 19 s |
| Two of 14 silent liars | 22.5 s | 17.5 s |
| Replacing a witness that is up, or dead | 29 s, 24 s | 19 s, 19 s |
| Four witnesses to seven | 39 s | 29 s |

A new witness at first took 5 to 9 s to say that it was ready. Its links were up before it was admitted, so it saw nobody's clock until their next positions. A node now sends its position on admitting one.

## What went

The order to keep a sharing, with K6's cases for stale orders and replaced keys. K2's plans for the roster in force while a distant date waits. R4's wait for a record of the new witnesses, with the plans that lapsed to provide one.

## Tests that were replaced

No judge changed. The simulator's operator signs lists, and vouches for a leaver's disk or for missing parts when a step waits for those, since the old one checked neither.

| Test | Now |
|---|---|
| The expected failures of 44 (one) and 167 (two) | Plain tests |
| `k6_an_order_that_names_no_sharing_…`, `k6_a_leaver_erases_nothing_on_an_order_…`, two of `k6_a_replaced_authority_cannot_order_…` | Deleted: no order names a sharing. `k6_a_station_erases_on_nothing_less_…` now shows that even the present key's old order erases nothing |
| `k2_a_plea_is_heard_while_a_swap_waits_…`, `k2_a_newcomer_that_is_off_again_…` | Deleted: no roster is dated minutes ahead. The others in `late_shares.rs` wait for an absent newcomer instead, and `k2_a_newcomer_that_is_dealt_a_share_…` keeps only its part from the date on |
| Three that swapped a dead newcomer in | That is refused now, so the newcomer dies, or falls silent, once it has its seat. Their limits are unchanged |
| `r4_a_witness_is_out_three_ticks_after_its_swap_is_ordered` | It takes up to five: three to add, and two to remove |
| `r4_a_dead_witness_is_replaced_while_most_stations_are_out` | The outage lasts 12 epochs before the order, not 2 (O5) |
| Those that ordered a named sharing kept, or counted slots | They name stations, and count two more records for a swap |
| `k2_s5_liars_who_keep_old_sharings_alive_…` | One liar is silent, since barred ones keep no sharing alive any more |
| Four in `forgetting/` that swapped stations while too few had answered the restarted witnesses | The log cannot enact that, so the script makes their rosters. `limit_restarted_witnesses_enact_no_swap_…` shows the new limit |
| `k6_the_commands_work_however_many_sharings_…` | The same 50 rosters and limit, but both reports follow a list of 20 steps, since a report now lists those |
