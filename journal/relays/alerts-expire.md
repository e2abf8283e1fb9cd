# Alerts expire, and relays take each other's readings

## The problem

CAP ends a message only by its name. Our messages never expired, and a name was just an epoch, which depended on all
history and on one relay's settings. So a warning could stand for ever (bugs 19, 126 and 155), and a test and a real warning
could share a name (126). `book.rs` had grown seven mechanisms to guess names: spent names, handovers, absences, restaging,
guessed renewals, owed cancels and strays. The cache also had to choose one whole relay when each was the newer on some reach (184).

## Options

| Option | Outcome |
|---|---|
| Names on a five-minute grid, each message referencing every possible earlier name | Modelled: no warning too low in 425,207 polls. Rejected: 12 updates an hour, `sent` up to five minutes early, no hysteresis, and different words under one name |
| Hash the words, but not the references | Not built. Relays would agree again at each renewal, but two documents would share an identifier |
| Return to the common names with a `Cancel` | What we had, and the source of most special cases |
| Hash the whole message and the settings; renew after 30 minutes; expire after 90 | Chosen |

A relay gives the common messages while they lead on from its last one, and otherwise its own until the flood is over.
The price: another relay cannot name those, so after a failover a warning may last 90 minutes too long. The old code
ended some of these at once, and others never.

`alerts/tests/random.rs` plays rivers to three relays with gaps, cuts, emptied and old disks, and changed levels, senders
and statuses. With `BASIN_RIVERS=1000` (292,000 polls) no identifier was shared, no warning was ended by an older reading or by a test, and none
outlived its expiry. None was too low, with one case excused: a relay with a fresh reading and new settings may end a
warning that an unchanged relay still shows, until that one's next renewal. Forbidding this would leave an operator unable to end a false alarm by correcting a level.

The page needs the past for the hysteresis, but should take no relay's word for it. Three signed readings decide the stage:
the last that raised it, the last that lowered it, and the latest. The browser checks them and adds those that it remembers.

## Wrong guesses

- That peers would make most of the cache's fallbacks needless. A relay with a stalled disk takes nothing from a peer, so the cache must
  still prefer a relay that is mostly current. Two of nine named locations went, with `Basin-Holds` and `Basin-As-New-As`; one came, for browsers' streams.
  What is lost: if both relays are behind and could reach neither each other nor the cache, the first answers though the second is newer.
- That a peer could be read at 50 events a period. With a long period, the pause after the key held up the first reading. The pause is now 10 ms.
- That the latest reading could be read from the disk with the others. The fuzz target's archive has no directory, and nobody was warned.
- That `Extreme` should default to `Evacuate`. An instruction may say to go upstairs, so the default is `Execute`.

## Lines

The rules for which alerts to show went from 412 lines (`book.rs`) to 156 (`given.rs`). All alert code without tests went from about 1,040 lines to 970,
of which 125 read the old files. `deferring.rs` went from 144 to 89.

## Tests that were replaced

- `residents/src/alerts/tests.rs` was rewritten on an explicit clock, and `tests/changes.rs` deleted. Their consumer knew no expiry. The tests that one relay ends at once
  what another wrote after a gap or a change (`relays_name_a_warning_alike_…`, `…_only_the_other_relay_gave_…`, `one_relay_ends_the_warning_…`, `…_later_names_it_as_all_do`,
  `a_new_relay_ends_…`, `an_unchanged_relay_ends_…`), and those of `Cancel`s under a former sender or status, gave way to tests that the warning expires.
  The tests of spent names and of slow relays gave way to `tests/settings.rs` and `tests/random.rs`. The unit tests of `log.rs` moved to `tests.rs`, but for two that `interop/test_alerts.py` and `…_loses_its_readings` cover.
- In `relay/nginx.rs`, `no_reach_goes_back_…`, `a_reach_more_does_not_make_a_relay_the_newer` and `while_no_relay_is_current_the_one_with_the_newest_reading_answers` used mock relays, which take no readings.
  They gave way to `relay/peers.rs`, `…_the_newest_reading_is_still_served` and `test_init_makes_relays_take_each_others_readings`.
- `a_reach_that_is_not_built_yet_…` has two demands in place of three. `a_relay_remembers_its_warnings_…` looks for the new file's text.
- The fuzz target `alerts` now waits for a new message, where any saved one used to do. `test_alert_faults.py` follows an entry's link, and `test_alerts.py` expects the new responses.
