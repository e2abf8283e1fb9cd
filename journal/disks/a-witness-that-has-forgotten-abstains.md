# A witness that has forgotten abstains

## The problem

C5 let a witness that knew it had lost a lock vote anyway: after two witnesses, or 29 stations, or every station, or a new roster. Each exit was a bug (11, 65, 66, and through them 173).
One more lay inside the promises. A witness locks, is emptied and restarts within round 0. The other honest voter answers its greeting and locks only then, and a liar hides the permit. The signed epoch was called `missed`.

## The decision

There is one exit: every other witness answers a greeting sent two periods after the loss, and none of them has forgotten the slot. Otherwise it takes `basin recover`.
`recovery/` answers `may_vote`, and a witness is `Marked`, `New` or `Reinstalled`.

Rejected: to distrust every restart lets one silent witness stop the log. Promises by stations need 29 of 30. A roster for every lost disk needs the offline key for routine repairs.

## Where the first design was wrong

| First design | What was wrong | Now |
|---|---|---|
| A peer has forgotten all before the date of its loss | Two emptied witnesses block each other on slots that only one had locked. Dates needed five rules against wrong clocks | An answer names the slots of the mark. Only a lost mark is dated, once, by a clock that two witnesses confirm |
| A station that lost its disk speaks for nothing before its start | After a blackout, two emptied stations beside 14 silent ones leave the outage `unknown` for good | Its mark says how far it has signed, and it speaks for the rest |
| Any lost lock bars every vote | Witnesses that settle `missed` while the stations are dark, and are then all emptied, need `recover` | The mark says whether the lock was on `missed`. Such a witness votes for `missed` and nothing else, as it would with the lock |
| A keeper's word is a state of its own | It needed a second way out | The word dates the loss, and the rest is an ordinary lost lock |
| A newcomer saves that it is new once it is listed | One that is down from before its listing until after the date looks reinstalled | It saves the time of its first start |
| An old disk with no copy of the mark is a snapshot | That case can be seen | It counts as reinstalled. Disks of formats 3 to 5 do not, since they may never have had a copy |

The store wrote a commit's values in the order of their labels, and the mark relied on that. No order helps when a disk keeps any subset of the pages, so a commit is now one record (state log version 2; version 1 is read).
Damage now costs a commit in place of a value.

## Numbers

- Ten rules went: four routes past a lost disk, "a new roster ends the wait", the long mark's cap, and four of the five about dates. So did three saved labels and 19 safeguards; 10 safeguards came. C5 went from 919 words to 543.
- **The code did not shrink.** The four old files had 761 lines without tests, and about 200 more lay in composition files. `recovery/` has 1,194, with reinstalls, the warnings and the reading of old marks.
- A precommit waits for one more `fdatasync`. Alone, that took 0.7 ms at the median and 1.6 ms at the 99th percentile, of 200 on a busy virtual disk. A reading's latency was not measured.
- Bug 152's 280 open epochs are settled within the original 30 s.
- `basin-sim run` on fresh seeds: 156 runs from 73100000, and 208 with `--any-disk` from 73200000. None had a breach. Storms never take a mark.

## What is left

- Two witnesses that lose a lock on one level or record, before anybody else knows of it, need `recover`. With a liar that holds the permit, all would answer the same.
- A witness that is reinstalled without its pinned key takes itself for a founder. To treat it otherwise would silence a founder that starts late.
- A later-added witness that is reinstalled on a clock from before its own roster, and is restarted with a right one, takes itself for a newcomer. So wrong a clock counts as lying.
- A witness that cannot write the copy of its mark warns and votes on. If its data is then lost too, it is a snapshot.

## Tests that were replaced

No judge changed. In the simulator `Loss::Snapshot` now puts the old mark back in place of none, a liar starts with a blank copy, and a witness's copy holds only what was synced.
Eleven expected failures became plain tests: four of bug 11, two of 65, three of 66, one of 124 and that of 152.

| Was | Is |
|---|---|
| `c5_a_reinstalled_witness_beside_a_dead_one_leaves_no_epoch_unknown` | `lost_disks/reinstalled.rs`: it must wait |
| `c5_r4_the_wait_for_a_lost_lock_ends_when_the_last_witness_is_replaced` | The same for an epoch; `limit_an_order_to_replace_the_last_witness_…` for the log |
| `c5_r4_three_emptied_witnesses_wait_on_the_log_only_until_…` | `…_though_a_station_is_to_be_replaced`: no fork |
| `c5_r4_emptied_witnesses_beside_the_dead_wait_only_until_…` | `…_wait_for_nobody_where_they_had_no_lock` |
| `c5_each_start_dates_a_loss_anew_…` | `c5_a_lost_mark_is_dated_once_and_by_no_slow_clock`, for a station only |
| Five expected failures of 65, 124, 173 and 183 | `limit_…` tests that assert what is still promised |
| Seven unit tests of dates, routes, joined runs and the cap | `recovery/tests.rs`, and one in `lock_rounds.rs` |

Others were changed in place:

- With reinstalled witnesses, `assert_the_hidden_reading_stands`, `assert_the_hidden_result_stands` and `c5_a_witness_whose_clock_was_behind_…` now demand the wait. The last two, `signers_away` and `assert_the_liars_mislead_nobody` vouch first.
- `k6_a_longer_branch_…` stages its fork with four snapshots in place of four reinstalls. The tests of a false `missed`'s end, `damaged.rs` and `hide_the_signers` put signers back whole in place of emptying them.
- Tests that looked for the label `lost-disk` read the warning. Those of old marks are in `lost_disks/old_marks.rs`.

## A spare copy of the locks

**The problem.** Two or more witnesses that were emptied 10 to 30 ms after a tick lost the only locks on that level. All abstained, so the epoch stayed `unknown` and pages stopped until `basin recover`,
though every mark had survived. On real processes that took 2 of 10 aimed strikes. The release had healed there, by the rule of 29 stations, which bug 11 shows to be unsafe.

**Options.** To bring that rule back denies readings. To put the lock in the mark makes the mark span sectors, so that a power cut could tear it, and a torn mark is a reinstall.
We chose a second file, `identity.r01.locks`, that is never synced. A lock proves itself, and a driver was always allowed to give back any old value, so the protocol did not change.

**Cost.** One unsynced write for each lock, at witnesses only. The simulator keeps no such copy, so its scenes still show the worse case, in which a power cut takes the copy too.
