# The wrong answers and losses that are left

One row for each open case in which Basin can answer wrongly or lose data. The README's known issues also have those that only cost time.

**Forced** means that the entry shows two runs that look alike and demand different actions. **Wire** means that a fix is possible in a new wire format. **Choice** means that a fix is possible now, at a price that the entry names.
Each test is expected to fail, and its name begins with `known_issue_` and the words given.

## Range and order

| Case | What it takes | Why it stays | Test |
|---|---|---|---|
| A level is off by up to the tolerance | 14 liars, and two honest stations dead or 4 s late | Forced: [case 1](limits-checked.md), [bug 296](bug-296-two-slow-radios.md) | `lies_that_outnumber`, `two_radios` |
| By up to 100 mm | The same, 2 to 4 s late | Choice: [bug 296](bug-296-two-slow-radios.md) | `small_lies` |
| Flagged gauges help lies | 23 faults | Forced: [bug 500](bug-500-flagged-gauges-let-liars-block.md) | `flagged_gauges` |
| Signed with under 16 honest stations | Over 14 lying or out | Forced: [trial](trials-on-stolen-keys.md#liars-make-up-the-16-who-sign) | `an_epoch_is_missed_if_liars` |
| Three witnesses move a level | Three liars, and eight lying stations | Choice: [trial](trials-on-the-agreement.md) | `three_lying_witnesses` |
| Out of order | An epoch cannot be settled while five later ones can | Forced beside two silent stations, otherwise wire: [trial](trials-on-the-agreement.md), [case 9](limits-checked.md) | `an_epoch_that_is_settled_a_minute_late` |
| The same | Three witnesses lose their prevotes, and the fourth is away | Choice: [trial](trials-on-stolen-keys.md#witnesses-lose-a-prevote-and-publish-out-of-order) | `witnesses_that_crash_before` |
| The same | A quorum of former witnesses' keys, and an epoch 15 s late | Forced: [trial](trials-on-stolen-keys.md#former-witnesses-keys-put-a-late-epoch-out-of-order) | `a_rival_of_retired_witnesses` |

## Several faulty witnesses, and stolen keys

| Case | What it takes | Why it stays | Test |
|---|---|---|---|
| Two readings | Two lying witnesses, lying stations, and a cut or stall | Forced: [case 3](limits-checked.md), [trial](trials-on-the-agreement.md) | `two_of_four_witnesses_get_no_second`, `a_stall_of_the_only_honest` |
| A false `missed`, a fork, or a false page | Two witnesses that lie or are put back | Forced beside liars, otherwise a choice: [case 6](limits-checked.md), [bug 720](bug-720-copied-files-left-epochs-unknown.md) | `two_of_four_witnesses_deny`, `snapshots_of`, `two_witnesses_that_are_put_back`, `pages_go_on` |
| A founder votes though it has forgotten | A reinstall without its pinned key, in the first six minutes | Part forced, part wire: [trial](trials-on-stolen-keys.md#a-reinstalled-founder-votes-as-a-late-one) | `a_founder_that_is_reinstalled` |
| Two keys | Two lying witnesses and a cut, at the founding | Wire: [trial](trials-on-stolen-keys.md#two-keys-at-a-founding) | `two_of_four_witnesses_give_a_new_reach` |
| A station gives a second share | Three keys of witnesses that it knows, and no relay | Forced: [case 4](limits-checked.md) | `former_witnesses_get_no_share` |
| A dam takes an old level at its start | Two former witnesses' keys, and no honest source | Choice, or wire: [trial](trials-on-stolen-keys.md#a-dam-starts-and-hears-only-a-thief-of-two-former-witnesses-keys) | `a_dam_that_has_only_ever_heard` |
| A running dam does | Three lying witnesses | Choice, or wire: [trial](trials-on-stolen-keys.md#three-witnesses-slow-a-running-dams-time) | `three_witnesses_that_slow` |
| A false bound | 15 keys of an old roster, and under two honest witnesses' answers | Choice at a dam, wire for a file: [argument](trials-on-stolen-keys.md#what-the-three-fixes-leave) | `an_old_voucher` |
| Made-up shares, which never sign | Three lying witnesses | Choice: [trial](trials-on-stolen-keys.md#three-lying-witnesses-make-up-shares) | `lying_witnesses_cannot_make_up` |

## Recovery, and the operator's word

| Case | What it takes | Why it stays | Test |
|---|---|---|---|
| A forged branch is picked | Three witnesses' keys, since the last erasure that all confirmed | Choice, or wire in part: [trial](trials-on-stolen-keys.md#a-forged-branch-in-a-recoverys-evidence), [an option not built](trials-on-stolen-keys.md#since-a-second-reading) | `a_forged_branch` |
| A false recovery | A replaced key and two witnesses' keys, at a node that missed both changes | Forced: [argument](trials-on-stolen-keys.md#what-the-three-fixes-leave) | `a_stolen_key` |
| Two pages | No holder of the first one's record answers the survey | Forced: [argument](trials-on-stolen-keys.md#what-the-three-fixes-leave) | `a_recovery_signs_no_second_page` |
| An old secret stays | A fork that is never recovered | Choice: [trial](trials-on-stolen-keys.md#a-fork-that-is-never-recovered-keeps-an-old-secret) | `an_erasure_reaches_a_dead_branch` |
| Two readings, or erased shares | Two witnesses that are called lost still run, and a third lies | Forced: [case 11](limits-checked.md) | `witnesses_that_are_called_lost` |
| The key is stolen | 14 liars, and two disks that were wrongly called guarded | Forced: [case 11](limits-checked.md) | `two_disks` |
| Old shares stay, or the key is lost | One silent station, or an honest one in `without` beside 14 liars | Wire, with verifiable encryption: [bug 44](bug-44-old-shares-stay.md) | `old_shares_are_erased`, `the_key_outlives_a_retirement` |
| An eviction is undone | A recovery from a fork | No fix was tried. The signer is shown it, and can order it again | `a_recovery_keeps_the_evictions` |
| `/healthz` is 200 without history | An emptied witness that may copy nothing | Choice: [argument](monitors-left-as-they-are.md) | `an_emptied_witness_that_copies_nothing` |
| `fleet` calls a spoiler `ok` | A station withholds its shares | [Bug 600](bug-600-spoiler-shown-as-ok.md) | `a_station_that_withholds` |
| A dead command's steps stay live | Its machine dies beside earlier orders | Wire: [bug 594](bug-594-killed-command-left-steps.md) | `a_step_beside_earlier_orders` |
| Half a list of swaps stands | A station dies after the first | Forced: [bug 602](bug-602-list-of-swaps-half-done.md) | `a_list_of_swaps` |

## Disks, memory and clocks

| Case | What it takes | Why it stays | Test |
|---|---|---|---|
| The key or a share is lost | The whole disks of two witnesses, and of 15 stations or that one | Forced for 16 stations, wire for 15: [case 8](limits-checked.md) | `the_key_outlives_the_disks`, `a_share` |
| A saved reading is `unknown` | All who hold it are away | Forced: no node that is up has it, or can sign it | `a_saved_reading` |
| The same, and pages wait | Every station and witness has lost it | Forced, unless a relay has it: [argument](waits-that-stay.md) | `readings_that_every_node` |
| The same | Thousands of old epochs are asked of a metered station | Choice: [bug 117](bug-117-one-wanted-epoch.md) | `a_metered_station` |
| A nonce signs twice | A copy of a station's memory is resumed | Wire, with another way of signing: [bug 62](bug-62-resumed-copies.md), [case 7](limits-checked.md) | `a_copy_of_a_stations_memory` |
| The future is signed or missed | Most clocks start ahead, or drift together | Forced: [case 10](limits-checked.md) | `clocks_that_all_start_ahead`, `witnesses_that_drift` |
| An honest station is convicted | Two witnesses bear out its fast clock, and it loses its mark | Choice: [bug 23](bug-23-false-verdicts.md) | `a_station_that_loses_its_mark` |
| A dam shows an old level | A pause that stops all its clocks | Forced: [argument](wrong-answers-that-stay.md) | `a_dam_that_was_paused` |

## Gauges, relays and alerts

| Case | What it takes | Why it stays | Test |
|---|---|---|---|
| An old or garbled level is reported | A gauge or logger that gives no sign of its fault | [Argument](gauges-that-give-no-sign.md) | `a_frozen_gauge`, `a_logger_that_died`, `a_wrong_byte_order` |
| A drift is not flagged, or a sound gauge is | A flash flood, or a crest that fades | Forced: [case 13](limits-checked.md) | `a_drift_that_makes_up`, `a_gauge_at_which` |
| Converted flood stages are off | Gauges that did not count at a calibration | [Bug 753](bug-753-converted-stages-hid-floods.md) | `converted_stages_follow`, `dead_gauges_move_no_stage` |
| Reports are lost | Every relay is away for 30 days. One day is enough on full disks, or after any client's false receipt | [Bug 757](bug-757-reports-lost-after-a-day.md) | |
| The public feed lacks a flood | Each relay lacks a reach, and they are cut apart | [Bug 630](bug-630-feed-lacked-a-reach.md), [argument](answers-that-stay-open.md) | `the_public_feed_has_both` |
| Renewals or streams run ahead | Fast clocks at all who answer | Forced: [bug 632](bug-632-fast-clock-without-a-quorum.md), [case 10](limits-checked.md) | `one_honest_server`, `three_fast_clocks` |
| A dam takes a new datum | It has never seen a roster, and its source lies | [Bug 751](bug-751-upgraded-dam-refused-its-datum.md) | `a_dam_that_has_never_seen` |
| A peer's warning outlasts its stage | That peer wrote it by itself | [Bug 759](bug-759-peers-earlier-warning-stood.md) | `a_peers_own_warning` |
| An old level is reported | A logger writes milliseconds for seconds | Not tried: [argument](gauges-that-give-no-sign.md) | `a_logger_that_writes` |
| A warning is repeated | A relay without peers lacks an epoch | Forced: [bug 633](bug-633-warning-repeated-after-a-gap.md) | `an_epoch_that_is_lacking` |
| A warning outlasts its flood | A relay is cut off from everybody | Forced: [case 12](limits-checked.md) | None, since neither action is right |
