# Recovering a reach

## The problem

Since the log enacts rosters, a log that is stuck cannot replace the witnesses that hold it up. A witness that has forgotten now abstains, which makes a stuck log
more likely, and a fork of the log now forks the rosters too. The design gave one way out: the authority signs a roster that names a record, and the witnesses countersign.
A model had searched its votes. Its handling of forks, pages and shares was only argued, so I first attacked that against the code.

## What the attack found

| The design said | What goes wrong | The rule now |
|---|---|---|
| Resume from the named record | Posts, parts, keys and marks name things by slot. Those of a dropped branch keep out the new ones, and its longer log wins again | The log resumes in slot `number × 2³²`. The usual rules then put all that came before out of date |
| The record is picked when the evidence is collected | A forked log goes on while the order travels. If it erases, the recovery lists only shares that are gone | A witness refuses if the signer has not seen its newest sharing, and then takes no more records |
| The order names the record | A witness votes only if it holds every entry that the state names. One page later, nobody holds the old page's entry | The order carries the entries |
| Each witness votes from two periods after *it* learned | Their lists of undecided epochs differ, and a page needs a quorum with the same list. The date is also lost with a disk | A record, the resumption, fixes one date for all. It costs one round |
| Witnesses, forgetful ones too, resume | One that is reinstalled a year later learns of the same recovery again | Only the disk that holds the countersignature is made whole |
| Collect records from 16 stations | No station need be reachable from outside. And a record does not show that its shares exist | The witnesses ask, and stations sign which shares they hold |
| The roster follows the record's roster | That drops a settled roster whose record died with the witnesses, such as an eviction | It follows the newest roster of that branch |
| Keep all shares | An erasure reaches only sharings up to its own generation, so shares of a dropped later roster would stay | It reaches all earlier slots, if the node's own log lists the kept sharing |
| Keep all outcomes | A proof of `missed` under a dropped roster looks forged, spoils every answer that holds it, and splits the witnesses on the page | It is passed over, and the page lists the epoch as undecided. Terms, permits and erasures are checked again |
| Replace two witnesses, or drop one of five | One reinstalled beside a dead one would need a new machine. To drop one of four leaves a quorum of two, which one liar can split | The dead one stays listed as absent, and the quorum stays three |
| Nothing about a false page | A settled page that denies a reading would stop the pages after the recovery too | It is taken back, but only if a reading refutes it |

My wrong guess was that all of `log/fork.rs` could go. Without its refusal of records that contradict an erasure, every node takes the longer dead branch,
and no record of the live one is left to recover from. That refusal stays.

## Options that lost

- **A buffer of rival chains in every follower,** so that a node on another branch can reach a recovery. Each relay and tool would have needed that state.
  A recovery carries its last eight rosters instead, and a follower says which recovery it knows.
- **Taking back every unsigned page.** A lost witness may have had it signed, and a relay that holds it would then fail its audit.
- **Keeping the countersignature beside the identity.** It lies in `data/`, so an emptied witness rejoins the log. With that guard taken out, the model stays safe
  across one swap (3.7 million states). Its search across two swaps did not finish in 400 s.

## Figures

Two of four witnesses were destroyed, and `basin recover DIR` replaced them. These are single runs of the optimised test build, at the default timing, with all processes on two cores.

| Basin | From the command's start to a reading in every reach |
|---|---|
| 2 reaches of 30 stations | 16.2 s |
| 32 reaches of 4 stations | 19.2 s |

Of that, 10 to 15 s is the wait from the resumption to its first epoch.

## What went

`log/fork.rs` (60 lines) and five guesses: leaving a dead branch, discarding displaced posts, counting who shows an erasure, erasing a rival share, and backdating keys.

Six tests in `tests/forgetting` demanded that a fork heal by itself. No judge was changed.

| Test | Now |
|---|---|
| `k5_stations_on_the_dead_branch_of_a_fork_get_shares_of_the_live_one` | The same, with a recovery |
| `k6_a_longer_branch_that_names_only_erased_shares_does_not_cost_the_key` | In `tests/recovering/forks.rs` with a recovery, and without one as `k6_a_quorum_on_the_live_branch_goes_on_signing_beside_a_longer_dead_one` |
| `k6_stations_bring_an_order_to_witnesses_that_are_back_on_the_dead_branch` | Deleted. The first of those two has three witnesses on the dead branch |
| `k6_one_station_cannot_end_the_only_branch_with_an_erasure_that_it_has_kept_back` | Moved there, before and after a recovery |
| `k6_the_erasure_of_a_dead_branch_does_not_outrank_that_of_the_live_one` | Deleted. It needed an order to erase under a later roster, and there are no such orders |
| `k1_a_key_that_was_drawn_on_a_dead_branch_opens_no_erased_sharing` | Part of `o14_a_recovery_drops_the_rosters_the_proofs_and_the_secrets_of_a_dead_branch` |

## Limits

- A page that only a lost witness had signed can leave two true, differing pages.
- A fork that is never recovered can leave a key on a disk that opens an erased sharing.
- A station's word that its old shares are wiped names a generation. After a fork with an erasure on the dropped branch, a lying witness could replay it.
- A power cut between saving the recovery and the mark can leave a witness abstaining. A second recovery frees it.
- A witness's word on the present names only a generation. So a server on a dropped branch can have its roster confirmed, until it learns of the recovery.
