# Checking the tests that version 0.3.0 replaced

**The problem.** A fault test may be replaced only by one as strict, and somebody who did not write the change must check that.
This release changed the voting, the keys and the dam at once, and with them many tests. So every changed or removed line of a test, a rig or a judge since `433fbe22` was read again.
The verdicts come from reading. The tests that the first table adds or changes were also run.

## Eased, with no decision behind it

| Test | What it had lost | Now |
|---|---|---|
| `old_marks.rs`, the mark of format 5 | A lost lock of round 1 used to stop a vote for an older level. The scene was changed to an unknown round, which hid that the witness now votes. That lock may have been on `missed` | That was a bug. The old scene is back: it failed, and passes since a later round counts as an unknown one |
| `old_marks.rs`, marks without rounds | Later readings had to go on beside a dead witness. The test had come to demand that they stop | `known_issue_a_lost_lock_of_an_unknown_round…` has the old demand |
| `hidden.rs`, two tests | A reading that a liar hides had to be signed again. Only the emptied disk had kept that demand, as an expected failure | The old disk fails it too, and has an expected failure of its own |
| The dam's `readings_that_come_before_the_time…` | A reading that came before the time was good once the time was known. The test now gives its report a second time | `known_issue_reports_that_come_before…` gives it once |
| `old_rosters.rs`, the rival of retired witnesses | It passed, and is now an expected failure. Its demand had also shrunk from 41 epochs on time to one signed epoch | It demands the 41 again, and still fails |
| `lost_locks.rs`, the lost lock beside a dead witness | The warning that must be absent had come to need two phrases, so either alone passed | One phrase fails it |
| The simulator's judge of undecided epochs | It excused any epoch with a proposal beside a faulty witness. The known issue also needs an honest witness that has locked a level | The judge now demands such a lock |

## Changed by a decision

| Decision | Tests | What they still demand, and what they gave up |
|---|---|---|
| [Dams act on the bracket](../dams/dams-act-on-the-bracket.md) | Ten expected failures, most in `in_range.rs`; the dam's helpers; P56, P57, P86, P87 and P100 | The scenes are the same, and the old bounds on the signed level stay. They now pass, and most demand that the signed level is off or missing, so those limits have no expected failure |
| [Epochs close in order](../agreement/epochs-close-in-order.md) | `bidding.rs`, `bids.rs`, `waiting.rs`, `open_epochs.rs`, `lost_locks.rs`, `unsigned_permits.rs`, one of `swaps.rs` | The order holds with no time limit, which is stricter. Readings no longer go on past an open epoch. Three expected failures now accept `undecided` |
| [Every start may be a restore](../disks/every-start-may-be-a-restore.md) | `restored.rs`, `many_disks.rs`, `lost_disks`, `forks.rs`, the command's `swaps.rs`, `recovering.rs` and `slips.rs`, both judges | Pages and swaps must still come, but with a fifth witness, restarts three epochs apart, or a keeper's word. The judges' keepers vouch only beside a witness that lies or is gone. A copy of a witness's whole directory is no longer told from the original |
| [Five witnesses](../agreement/five-witnesses.md) | The fault scenarios, `promises/`, the search's draw, `rules.rs` | The judges now demand safety beside two liars. But most scenarios still have one, which five bear more easily than four. Four witnesses with one liar were 28% of the search's draws, and are 7%. Five with two are 11% |
| [Signed foundings and commitments](../keys/signed-foundings-and-commitments.md), [rebuilding](../keys/rebuilding-a-reach.md) | `excerpts.rs`, `two_witnesses.rs`, `keys/tests.rs`, `causes.rs`, `parts.rs` | The limit of 30,000 bytes leaves out the commitments, which have their own of 9,300. A forked founding need pin no key |
| [Gauges show life](../gauges/gauges-show-life.md) | `replay.rs`, `test_sensor.py` | Two expected failures pass under the kind `logger`, and the tests of the guess went with it. A logger's file that is called a `trace` gave no report if its clock was ahead, and now gives an old level: `known_issue_a_logger_that_is_configured…` has that demand |
| [Stages are stated](../relays/stages-are-stated.md), [receipts](../relays/receipts-for-reports.md), [an expiry for each step](../keys/an-expiry-for-each-step.md), [tables in swaps](../gauges/a-table-is-part-of-its-swap.md) | The relay's `calibration.rs` and `kept_reports.rs`, `interrupted.rs`, `draft/tests.rs`, `enactment/tests.rs` | Tests of the conversion and the deputy went with them. The rest keep their final demands |
| Other answers were accepted as right | The feed behind a cache, the metered station, half a list of swaps, the forged branch | Each was an expected failure. They now demand a feed for each reach, `Retry-After`, a list of what stands, and a refusal until the branch is named |
| [The challenge](../dams/the-stations-answer-a-challenge.md) | The dam's tests of time and datum | Three expected failures pass in the same scenes, with the stations' answer added |

## As strict, or stricter

The attacks of [removed-safeguards.md](removed-safeguards.md), `congestion.rs`, the bounds that were added to expected failures, the alerts' references, the audit of outnumbered epochs,
and both judges' demand for order are stricter. The remaining changes follow new types and names.

Every `known_issue_` test names the panic or exception that it expects, so a crash does not pass for one. One that a timeout could pass, and two that any error could, are now ordinary tests.

One easing is in no test: on a large machine, `.ci/run` keeps the files of the timed Rust tests and of `interop` in memory, where a sync costs nothing. The fault scenarios still use the disk.

## Safeguards

The release added or changed 53 entries of `safeguards.toml`, and many had only been through `--check`. Of those, 46 were now taken out of the source in turn, and 45 made their tests fail.
The other seven are those that [removed-safeguards.md](removed-safeguards.md) had already seen to fail.

**No test notices `c6-a-latecomer-asks`.** Two new scenes also passed without the rule: one with two blackouts that have separate proofs, and one in which the latecomer's searches for runs of epochs are lost.
So the proof seems to reach the latecomer by another way, which was not traced. The rule may be needless. Its entry stays, so `scripts/safeguards` reports it.
