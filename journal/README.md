# The journal

One entry for each decision: the problem, the options, the numbers and the wrong guesses. [docs/](../docs) says how the system is now.

Basin's protocol was built twice. **Went** means that the decision went with the first design, or with the later change that is linked. An entry's figures, commands and file names
are those of its day, even where it stands. Rules such as K5 are in [protocol.md](../docs/protocol.md).

## The decisions of 0.3.0

Read these first, since they replace many of the older rules below. [what-is-left](what-is-left.md) says which wrong answers they leave, and why.

| Entry | About |
|---|---|
| [dams-act-on-the-bracket](dams-act-on-the-bracket.md) | A gate is given only what 15 reports prove |
| [the-stations-answer-a-challenge](the-stations-answer-a-challenge.md) | The group key tells a starting dam the time and the roster |
| [five-witnesses](five-witnesses.md) | Five witnesses bear two liars, and what the fifth costs |
| [epochs-close-in-order](epochs-close-in-order.md) | An epoch that nobody can swear to is closed as undecided |
| [every-start-may-be-a-restore](every-start-may-be-a-restore.md) | A witness doubts its log after every start, and guesses nothing |
| [rebuilding-a-reach](rebuilding-a-reach.md) | A reach keeps its key though its stations are destroyed |
| [signed-foundings-and-commitments](signed-foundings-and-commitments.md) | Founders sign their key, and dealers their commitments |
| [nonces-and-copies](nonces-and-copies.md) | Nonces on a machine that has been copied |
| [leavers-of-an-odd-reach](leavers-of-an-odd-reach.md) | A leaver of a reach of odd size must be running |
| [a-table-is-part-of-its-swap](a-table-is-part-of-its-swap.md) | A newcomer reports from its first epoch |
| [an-expiry-for-each-step](an-expiry-for-each-step.md) | A dead command's steps lapse by themselves |
| [one-word-for-one-step](one-word-for-one-step.md) | A witness's word speaks for one move or removal |
| [stages-are-stated](stages-are-stated.md) | Flood stages are stated for each datum, and never converted |
| [warnings-from-the-bracket](warnings-from-the-bracket.md) | Residents are warned while nothing is signed |
| [gauges-show-life](gauges-show-life.md) | A gauge must show that it is alive |
| [a-cut-off-stations-record](a-cut-off-stations-record.md) | A station keeps the crest of an outage |
| [receipts-for-reports](receipts-for-reports.md) | A witness deletes reports only on its relays' receipts |
| [warnings-are-typed](warnings-are-typed.md) | Warnings are an enum, and `fleet` asks the relays |
| [levels-without-reports](levels-without-reports.md) | What a relay warns of when it lacks a level's reports |
| [gauges-are-checked-once](gauges-are-checked-once.md) | A gauge's byte order, and its life across restarts |
| [oaths-free-a-lock](oaths-free-a-lock.md) | A blackout's first epoch is missed though one witness had locked it |
| [allowance-for-lateness](allowance-for-lateness.md) | Stations pay for the waits that they cause |
| [range-after-the-allowance](range-after-the-allowance.md) | Two ways in which the allowance had weakened the range |
| [unanimous-permits](unanimous-permits.md) | Stations need not wait on a permit from every witness |
| [suspects-first](suspects-first.md) | Coordinators call suspected spoilers before the other signers |
| [leaving-a-view-out](leaving-a-view-out.md) | A lying witness cannot force a second turn of bids for good |
| [many-stations-in-one-process](many-stations-in-one-process.md) | The load program, and what grew with the reaches |
| [parking-whole-reaches](parking-whole-reaches.md) | An overloaded witness serves some reaches in full |
| [places-from-supply-and-cost](places-from-supply-and-cost.md) | How many reaches an overloaded witness serves |
| [the-price-of-a-wait](the-price-of-a-wait.md) | A wait costs its fourth power |
| [the-floor-after-the-overtime](the-floor-after-the-overtime.md) | Why a steep flood cannot be 99.5% on time with this range |
| [fewer-messages-in-an-epoch](fewer-messages-in-an-epoch.md) | The proposal travels with its permit, and most echoes go |
| [the-price-of-a-turn](the-price-of-a-turn.md) | What packets, turns and allocation cost a witness |
| [shared-logs](shared-logs.md) | All of a witness's reaches share their syncs |
| [what-a-relay-costs](what-a-relay-costs.md) | A relay's CPU and connections |
| [costs-against-0-2-0](costs-against-0-2-0.md) | What all the savings gain together, and the long runs among liars |
| [a-hundred-thousand-stations](a-hundred-thousand-stations.md) | Five witnesses and 1,000 reaches, on separate machines |
| [where-the-time-goes](where-the-time-goes.md) | 100,000 stations on separate machines, beside the limits |
| [what-a-stuck-reach-costs](what-a-stuck-reach-costs.md) | Witnesses take turns at a signing that liars keep from ending |
| [waking-by-the-room](waking-by-the-room.md) | Where an overloaded witness's capacity goes, and how it wakes reaches |
| [a-flood-across-a-restart](a-flood-across-a-restart.md) | A witness that starts remembers a flood |
| [readings-before-their-rosters](readings-before-their-rosters.md) | Readings that overtook their datum, reports or voucher |
| [back-after-a-closing](back-after-a-closing.md) | A node that was away for a closing gets the last readings |
| [resizing](resizing.md) | A reach changes its size, and closes |
| [notices-to-the-agency](notices-to-the-agency.md) | Alerts and silences are posted to the agency's system |
| [updates-without-a-login](updates-without-a-login.md) | Stations take signed releases on trial |
| [attacking-the-votes](attacking-the-votes.md) | The unanimous permit, freed locks and parking, attacked together |
| [a-calibration-voids-reports](a-calibration-voids-reports.md) | A dam and a station's record across a calibration that is learned late |
| [testing-warnings-gauges-and-receipts](testing-warnings-gauges-and-receipts.md) | A hidden flood, a silenced trace and receipts for the future |
| [testing-parking](testing-parking.md) | Parking without need, hidden floods, and the capacity under overload |
| [a-faster-simulator](a-faster-simulator.md) | A simulator that does less arithmetic, and sends the same bytes |
| [a-roster-endorsed-by-the-last](a-roster-endorsed-by-the-last.md) | A dam follows a roster that has no voucher yet |
| [a-bracket-with-the-last-few](a-bracket-with-the-last-few.md) | A first way to do that: built, and removed |
| [ci-side-by-side](ci-side-by-side.md) | The tests that wait for real epochs run side by side |

These entries record the trials of those decisions.

| Entry | About |
|---|---|
| [trials-on-five-witnesses](trials-on-five-witnesses.md) | Tries at a second reading, a false `missed`, a fork and a wrong order |
| [the-last-check](the-last-check.md) | Every run of the independent checks on the release |
| [removed-safeguards](removed-safeguards.md) | Which tests notice that a safeguard is gone |
| [a-pleader-that-stalls](a-pleader-that-stalls.md) | The `plead` liar can stop after one sharing |
| [gates-in-a-flood](gates-in-a-flood.md) | What dams and relays said in a recorded flood beside 14 liars |
| [testing-swaps-stages-and-datums](testing-swaps-stages-and-datums.md) | Calibrated swaps, flood stages and signs of life, on real processes |
| [testing-the-challenge](testing-the-challenge.md) | A dam's start under faults and crowds, and `fleet` |
| [testing-rebuilds](testing-rebuilds.md) | The runbook for a rebuild, on real processes |
| [upgrading-to-format-12](upgrading-to-format-12.md) | The upgrade from 0.2.0, in a flood |
| [breaking-the-shared-logs](breaking-the-shared-logs.md) | Power cuts, emptied disks and damage under the shared logs |
| [an-agency-tries-it](an-agency-tries-it.md) | The runbooks for notices, TLS and updates, on real processes |
| [attacking-the-promises](attacking-the-promises.md) | Tries at a second reading and at hidden reports, behind the stations' silence |
| [testing-resizes](testing-resizes.md) | The runbooks for resizing and closing, on real processes |
| [replaced-tests-of-0-3-0](replaced-tests-of-0-3-0.md) | The tests that these changes replaced, checked |
| [where-the-changes-met](where-the-changes-met.md) | The faults that showed only when all the changes ran together |

## Bugs

Bugs 1 to 63 were found first. The later ones were found while those were mended. [promise-checks](promise-checks.md) has each run of the promise check,
and [the-last-round](the-last-round.md) what was checked, and what the fixes cost.

| Bug | About | Now |
|--:|---|---|
| [1](bug-01-decoy-dealings.md) | Decoy dealings | Fixed |
| [2](bug-02-retire-loses-the-key.md) | `retire` erased the only good sharing | Fixed |
| [3](bug-03-foreign-erasure-order.md) | An order that named another reach's sharing erased every share | Fixed |
| [4](bug-04-forgetful-witnesses.md) | Witnesses on old or empty disks denied saved readings | Fixed |
| [5](bug-05-early-signatures.md) | Signatures for a time that had not come | A [limit](../docs/known-issues.md) |
| [6](bug-06-terms-out-of-step.md) | Nodes in different terms | Fixed |
| [7](bug-07-late-reports.md) | A short stall gave a wrong reading | Fixed |
| [8](bug-08-minority-of-lies.md) | Eight stuck gauges outvoted 14 honest ones | Fixed |
| [9](bug-09-no-witnesses.md) | A reach without witnesses signs two readings | Fixed |
| [10](bug-10-silent-founders.md) | A founder's silence counted as consent | Fixed |
| [11](bug-11-liars-and-lost-disks.md) | Liars beside a witness that has lost its disk | [Fixed](a-witness-that-has-forgotten-abstains.md) |
| [12](bug-12-torn-commit.md) | A torn commit lost a lock together with its replacement | Fixed |
| [13](bug-13-authority-key-lost.md) | The authority's key could be lost | Fixed |
| [14](bug-14-denied-history.md) | Caches keep `[]` or `unknown` for a year, and a server without the key says 404 | Fixed |
| [15](bug-15-old-disks.md) | A node on an old disk serves a stale `latest` and roster | [Fixed](asking-about-the-present.md) |
| [16](bug-16-open-epochs.md) | An honest station answers 404 for a reading that a client holds | [Fixed](asking-about-the-present.md) |
| [17](bug-17-relay-proof.md) | One flipped bit in `proof.json` makes a relay deny every reading | Fixed |
| [18](bug-18-foreign-data.md) | A data directory was tied to no charter and no member | Fixed |
| [19](bug-19-lost-alerts.md) | No flood alert, or one that never ends, after a relay restarts or pauses | [Fixed](alerts-expire.md) |
| [20](bug-20-residents-page.md) | The residents' page hides a flood | Fixed |
| [21](bug-21-dam-clock.md) | A dam after a step of a clock | [Fixed](dam-time-from-the-witnesses.md) |
| [22](bug-22-doctored-input.md) | `audit`, `export`, `verify` and `status` accept doctored input | Fixed |
| [23](bug-23-false-verdicts.md) | One lying witness could bend the scorecard | A [limit](../docs/known-issues.md) |
| [24](bug-24-two-rosters-of-one-number.md) | The authority signed two rosters of one number | [Fixed](orders-enacted-by-the-log.md) |
| [25](bug-25-tolerance-left-out.md) | A charter without `tolerance_mm` had no bound on the error | Fixed |
| [26](bug-26-dam-alarm-and-serial-gauges.md) | A dam forgets its alarm, and a serial gauge's late answer is taken | Fixed |
| [27](bug-27-messages-that-fit.md) | A welcome outgrew a message, and was dropped without a word | Fixed |
| [28](bug-28-dial-lockout.md) | Liars or strangers keep honest stations from reconnecting | Fixed |
| [29](bug-29-unacknowledged-packets.md) | A stranger grows every witness's memory without bound | Fixed |
| [30](bug-30-one-host-has-every-secret.md) | After `init --hosts`, any one host had the whole key | Fixed |
| [31](bug-31-spent-keys.md) | A decryption key that opens older dealings | Fixed |
| [32](bug-32-split-scores.md) | Two lying stations stopped the pages | Fixed |
| [33](bug-33-departed-dealer.md) | A complaint of a dealer that has left | Fixed |
| [34](bug-34-undecided-epochs.md) | A dead witness and a lying one stopped the pages for good | Fixed |
| [35](bug-35-authority-clock.md) | A clock that was ahead on the authority's machine froze the roster | Fixed, but for what is left of 36 |
| [36](bug-36-fast-witnesses.md) | Witnesses whose clocks ran ahead together | [Fixed](jumped-clocks.md); the rest is a [limit](../docs/known-issues.md) |
| [37](bug-37-long-outages.md) | After a long outage nodes stayed out for minutes | A [limit](../docs/known-issues.md) |
| [38](bug-38-lost-witnesses.md) | A node that knew only witnesses that had left | A [limit](../docs/known-issues.md) |
| [39](bug-39-replays.md) | Resumed streams take the readings from the dams | Fixed |
| [40](bug-40-streams-from-the-future.md) | A clock that ran ahead silenced streams | [Fixed](asking-about-the-present.md) |
| [41](bug-41-damaged-missed-mark.md) | A damaged `missed` mark stayed `unknown` | Fixed |
| [42](bug-42-full-disks.md) | One liar fills a relay's or a dam's disk | Fixed |
| [43](bug-43-order-flood.md) | One host kept the operator out of every witness | Fixed |
| [44](bug-44-old-shares-stay.md) | One liar keeps old shares alive | [Fixed](orders-enacted-by-the-log.md) |
| [45](bug-45-export-and-watch.md) | `export` writes gigabytes for a lying server, and `watch` stays with a cut-off relay | Fixed |
| [45](bug-45-killed-swap.md) | A killed `swap` could not be run again | Fixed |
| [46](bug-46-small-openings.md) | Five small openings | Fixed |
| [47](bug-47-silenced-alerts.md) | A lying witness silences `BasinReachNotSigning` | Fixed |
| [48](bug-48-pleading-liars.md) | Pleading liars on shared processors | A [limit](../docs/known-issues.md) |
| [49](bug-49-erasures-hold-up-swaps.md) | Erasures that hold up a swap | Fixed |
| [50](bug-50-wiping-parts.md) | Erasing a pile of sharings stalls the witnesses | Fixed |
| [51](bug-51-first-epochs.md) | A new reach's first epochs | A [limit](../docs/known-issues.md) |
| [52](bug-52-worst-liars-on-stalling-radios.md) | The worst liars cost epochs on radios that stall | [Open](../docs/known-issues.md#bugs-within-the-fault-limits) |
| [53](bug-53-full-radios.md) | Three ways to put an honest station out | A [limit](../docs/known-issues.md) |
| [54](bug-54-health.md) | An emptied node is healthy without its history, and a station that has left says `unknown` for good | Fixed |
| [55](bug-55-order-of-publishing.md) | A reading is first published after the next one, and `unknown` is said of epochs before the first | [Fixed](epochs-close-in-order.md) |
| [56](bug-56-plain-refusals.md) | Three routes refuse in plain text | Fixed |
| [56](bug-56-status-of-a-commissioned-reach.md) | `basin status DIR` failed on a commissioned reach | Fixed |
| [57](bug-57-eased-tests.md) | Tests that were eased, flaky, never run, or blind to a safeguard | Fixed |
| [58](bug-58-checker-excuses.md) | The checker's judge excused what was promised | Fixed |
| [58](bug-58-simulator-excuses.md) | The simulator's judge excused what was promised | Fixed |
| [59](bug-59-as-many-lies-as-truths.md) | As many lies as honest reports | A [limit](../docs/known-issues.md); dams [go by the bracket](dams-act-on-the-bracket.md) |
| [60](bug-60-steep-floods.md) | Silent liars block a very steep flood | A [limit](../docs/known-issues.md); dams [go by the bracket](dams-act-on-the-bracket.md) |
| [61](bug-61-lost-disks.md) | The disks of 15 stations and two witnesses | [Fixed](rebuilding-a-reach.md) by five witnesses and rebuilding; the rest is a [limit](../docs/known-issues.md) |
| [62](bug-62-resumed-copies.md) | A station resumed from a copy of its memory | [Narrowed](nonces-and-copies.md); the rest is a [limit](../docs/known-issues.md) |
| [63](bug-63-two-witnesses.md) | Two of four witnesses | [Fixed](five-witnesses.md) by a fifth witness; the rest is a [limit](../docs/known-issues.md) |
| [64](bug-64-late-signers.md) | No signer saved a reading that was signed late | Fixed |
| [65](bug-65-forked-log.md) | Lost disks forked the log, and stations kept a useless share | [Fixed](every-start-may-be-a-restore.md); the rest is a [limit](../docs/known-issues.md) |
| [66](bug-66-newcomers-vouch.md) | Stations that knew nothing of an epoch vouched for it | [Fixed](a-witness-that-has-forgotten-abstains.md); the rest is a [limit](../docs/known-issues.md) |
| [67](bug-67-median-moved-onto-a-lie.md) | The honest median was moved onto a lie | Fixed |
| [68](bug-68-wait-cut-short.md) | The wait for late reports could be cut short | [Open](../docs/known-issues.md#bugs-within-the-fault-limits) |
| [69](bug-69-no-upgrade.md) | There was no upgrade from the last release | Fixed |
| [70](bug-70-a-witness-that-never-answers.md) | `swap` seated a witness that never answered | Fixed |
| [71](bug-71-a-move-before-its-date.md) | A witness's move took effect before its date | Fixed |
| [72](bug-72-roster-before-the-founding.md) | After a roster that came before the founding, no founder could be left out | Fixed |
| [73](bug-73-advice-that-loses-a-key.md) | The advice after a new authority destroyed the other reaches' key | Fixed |
| [74](bug-74-founders-lost-disk.md) | A founder's word counted for ever after its disk was gone | Fixed |
| [75](bug-75-frozen-latest.md) | A relay's clock that was ahead froze `latest` in the cache | Fixed |
| [76](bug-76-requests-with-bodies.md) | A request with a body made the cache shun both relays | Fixed |
| [77](bug-77-restaged-alerts.md) | A warning stood for ever after the stages were changed in a flood | Fixed |
| [78](bug-78-paused-station-frozen-gauge.md) | A paused station reported a frozen gauge's old level | Fixed |
| [79](bug-79-cut-off-relay.md) | A relay that was cut off hid a flood from the cache | Fixed |
| [80](bug-80-damaged-alerts.md) | One flipped bit was served as an alert with a forged reading | Fixed |
| [81](bug-81-dam-clock-set-back.md) | A dam's clock that was set back kept the next level good for longer | Fixed |
| [82](bug-82-export-behind.md) | `export` from a relay that was behind returned 0 without most of the history | Fixed |
| [83](bug-83-older-latest.md) | A relay that had just started gave an old `latest` | Fixed |
| [84](bug-84-dead-branch.md) | The longer branch of a forked log lost the key | Fixed |
| [85](bug-85-the-old-pin.md) | A reach that was commissioned anew kept the stolen key, and made no other | Fixed |
| [86](bug-86-dead-ends.md) | Dead ends of the operator's commands | Fixed |
| [87](bug-87-hydrograph-gaps.md) | An open page never filled a gap in its hydrograph | Fixed |
| [88](bug-88-export-after-an-outage.md) | After a long power cut, `export` said that the history had holes | Fixed |
| [89](bug-89-founder-that-nobody-names.md) | A founder held the founding up, and nobody named it | Fixed |
| [90](bug-90-stations-wipe-at-once.md) | Stations wiped a whole pile of sharings in one step | Fixed |
| [91](bug-91-alerts-outlive-the-data.md) | A warning stood for ever after a relay's data was replaced | Fixed |
| [92](bug-92-stale-order.md) | A stale order outranked a later erasure | Fixed |
| [93](bug-93-receipts-date.md) | Nobody signed a receipt's date | Fixed |
| [94](bug-94-held-stations.md) | Liars chose when a station learned the time | Fixed |
| [95](bug-95-witness-swap-in-the-dark.md) | A dead witness is not replaced while most stations are out | Fixed |
| [96](bug-96-overtaken-positions.md) | An old position undid a fresh one | Fixed |
| [97](bug-97-stale-attempts.md) | A witness that woke late went through every attempt that it had missed | Fixed |
| [98](bug-98-overdue-overflow.md) | A record with a first epoch near the end of time crashed a station | Fixed |
| [99](bug-99-page-before-pin.md) | A page was recorded a moment before its key was pinned | Fixed |
| [100](bug-100-page-without-proofs.md) | A settled page whose proofs of `missed` were lost stopped the pages | Fixed |
| [101](bug-101-lost-missed-proof.md) | A damaged proof of `missed` was never fetched again | Fixed |
| [102](bug-102-cut-off-permit.md) | An epoch was called `missed`, and then signed by a permit that was cut off | Fixed |
| [103](bug-103-unreadable-pages.md) | A read error in a file of pages was never repaired | Fixed |
| [104](bug-104-key-of-a-dead-branch.md) | A key that was drawn on a dead branch outlived erasures | Fixed |
| [105](bug-105-pleas-while-a-swap-waits.md) | No share was given while a swap waited for its date | Fixed |
| [106](bug-106-rosters-restart-the-cycle.md) | A run of rosters kept the oldest sharing from dealing | Fixed |
| [107](bug-107-a-flipped-digit.md) | One flipped digit in a mark kept a node from starting | Fixed |
| [108](bug-108-frozen-cache.md) | One stranger froze the alert feed in the shipped cache | Fixed |
| [109](bug-109-stalled-disk.md) | A relay whose disk had stalled stayed healthy, and hid a flood | Fixed |
| [110](bug-110-old-stages.md) | A page that was left open never learned of new flood stages | Fixed |
| [111](bug-111-ambiguous-json.md) | `verify` and `audit` passed JSON that other programs read otherwise | Fixed |
| [112](bug-112-watch-fed-old-readings.md) | A lying relay could feed `watch` old readings for ever | Fixed |
| [113](bug-113-cache-picks-the-worse-relay.md) | One reach that was behind at both relays sent clients to the worse relay | Fixed |
| [114](bug-114-history-left-behind.md) | Swaps of witnesses lost saved readings | Fixed |
| [115](bug-115-paused-broker.md) | A paused MQTT broker delivers `good` after it has expired | [Fixed](dam-time-from-the-witnesses.md) |
| [116](bug-116-parts-left-behind.md) | A witness's swap threw away the parts of stations that were down | A [limit](../docs/known-issues.md) |
| [117](bug-117-one-wanted-epoch.md) | A metered station fetched for one client at a time | Fixed |
| [118](bug-118-up-and-leavers.md) | `up` failed for ever on a leaver whose identity was gone | Fixed |
| [119](bug-119-lost-format-mark.md) | A lost empty file kept a node from starting | Fixed |
| [120](bug-120-status-in-an-old-copy.md) | `status` in a host's directory was wrong after swaps | Fixed |
| [121](bug-121-stalled-node.md) | A station or witness whose disk had stalled stayed healthy | Fixed |
| [122](bug-122-leavers-old-disk.md) | A leaver whose old disk was put back kept its share | Fixed |
| [123](bug-123-unwritable-mark.md) | An identity's directory that could not be written stopped the node | Fixed |
| [124](bug-124-lost-lock-beside-the-dead.md) | An emptied witness beside a dead one leaves epochs `unknown` | [Fixed](a-witness-that-has-forgotten-abstains.md); the rest is a [limit](../docs/known-issues.md) |
| [125](bug-125-streams-stay-behind.md) | Behind the cache, streams and `epochs` stayed with a relay that was cut off | Fixed |
| [126](bug-126-another-sender.md) | A warning stood for ever after the alerts' sender or status was changed in a flood | [Fixed](alerts-expire.md) |
| [127](bug-127-damaged-lock.md) | A witness whose lock was damaged took its disk for a sound one | Fixed |
| [128](bug-128-blank-pages-and-removals.md) | Blank pages held up a witness's removal | Fixed |
| [129](bug-129-readings-that-turn-up.md) | A reading of an undecided epoch left with its witness | Fixed |
| [130](bug-130-leavers-scores.md) | A swap that was still to come dropped its leaver's scores | Fixed |
| [131](bug-131-wrapped-parts-wiped.md) | One swap wiped the wrapped parts of a witness that was down | Fixed |
| [132](bug-132-old-part-wiped.md) | A witness wiped an old part because it alone held newer ones | Fixed |
| [133](bug-133-parts-wiped-without-a-record.md) | A witness that had lost its newest record wiped its parts | Fixed |
| [134](bug-134-long-address.md) | One long address made the cache shun both relays, and a fragment got past it | Fixed |
| [135](bug-135-restated-stage.md) | A change of a stage's severity or words reached nobody who was already warned | Fixed |
| [136](bug-136-dam-behind-a-replay.md) | A dam stayed blind behind a source that had booted with an old clock | Fixed |
| [137](bug-137-export-cut-short.md) | `export` returned 0 without most of the history | Fixed |
| [138](bug-138-tools-with-a-slow-clock.md) | `watch` froze, and `status` called a dead reach `signing`, with a clock that was behind | Fixed |
| [139](bug-139-page-keeps-the-old-key.md) | A page that was left open never learned of a new key | Fixed |
| [140](bug-140-online-for-ever.md) | MQTT's `online` stayed `true` for a dam that was dead | Fixed |
| [141](bug-141-latest-trails.md) | A relay's `latest` trailed a reading that was signed late | Fixed |
| [142](bug-142-a-newcomers-pack.md) | A newcomer's pack overwrote its host's flood stages, and had three other faults | Fixed |
| [143](bug-143-move-without-a-look.md) | `move` stopped a healthy reach | Fixed |
| [144](bug-144-three-small-faults.md) | `status` at a site, `down` after Ctrl-C, and a relay that was given a name | Fixed |
| [145](bug-145-which-upgrade.md) | The documented upgrade from the release before stopped the reach | Fixed |
| [146](bug-146-unnoticed-safeguards.md) | Four safeguards could be taken out, and no test failed | Fixed |
| [147](bug-147-piled-permits.md) | Permits piled up, were fetched again and again, and drained slowly | [Fixed](no-new-permit.md) |
| [148](bug-148-overdue-forgotten.md) | A station that had restarted refused a page with an undecided epoch | Fixed |
| [149](bug-149-honest-pleas.md) | An honest station's pleas were rationed like a liar's | A [limit](../docs/known-issues.md) |
| [150](bug-150-one-part-too-many.md) | A witness's removal left too few parts of a share that was confirmed | Fixed |
| [151](bug-151-gap-under-an-unsigned-page.md) | A gap under an unsigned page took a minute to fill | Fixed |
| [152](bug-152-unsettled-after-a-storm.md) | Five epochs stayed `unknown` after a storm | [Fixed](a-witness-that-has-forgotten-abstains.md) |
| [153](bug-153-nonce-pushed-out.md) | A pile of permits pushed out the open epoch's nonce | Fixed |
| [154](bug-154-leaver-not-told.md) | A leaver was sent no more readings, and was not told so | Fixed |
| [155](bug-155-spent-names.md) | A change of the stages in a flood left no warning at all | [Fixed](alerts-expire.md) |
| [156](bug-156-greeting-cut-short.md) | A slow clock cut the greeting short, and a signed epoch was called `missed` | Fixed |
| [157](bug-157-loss-dated-too-early.md) | A slow clock dated a lost disk too early | Fixed |
| [158](bug-158-second-vote-by-a-slow-clock.md) | Witnesses whose clocks had gone back settled an epoch a second time | Fixed |
| [159](bug-159-loss-dated-too-late.md) | A fast clock had a witness count as emptied for a year | Fixed |
| [160](bug-160-damaged-first-epoch.md) | A flipped bit in the first epoch's file denied signed epochs | Fixed |
| [161](bug-161-longer-period.md) | A relay gave no alert again after its reach was commissioned anew with a longer period | Fixed |
| [162](bug-162-relay-without-a-key.md) | A relay that lacked one reach's key hid its flood | Fixed |
| [163](bug-163-backed-up-streams.md) | A relay behind a slow link fell behind without limit | Fixed |
| [164](bug-164-a-witness-that-no-peer-reaches.md) | `move` and `swap` counted a witness that no peer could reach, and the next change stopped the reach | [Fixed](orders-enacted-by-the-log.md) |
| [165](bug-165-a-host-with-two-names.md) | After a move's pack, `up` started only the moved member | Fixed |
| [166](bug-166-a-charter-that-cannot-be-read.md) | `status` at a site advised `basin init` when its charter could not be read | Fixed |
| [167](bug-167-a-replaced-authority.md) | An authority's key that had been replaced could still order an erasure | [Fixed](orders-enacted-by-the-log.md) |
| [168](bug-168-an-authority-that-nobody-holds.md) | A slip in `--new-authority` lost the authority for good | Fixed |
| [169](bug-169-leaver-without-witnesses.md) | A leaver that slept through the witnesses' swaps never found the new ones | Fixed |
| [170](bug-170-dam-never-asks-again.md) | A dam never got a reading that its source had called `unknown` | Fixed |
| [171](bug-171-lost-reports.md) | A gauge that lost one report in six was never judged | [Fixed](scoring-by-medians.md) |
| [172](bug-172-flipping-gauge.md) | A gauge that flipped between two wrong levels was sound | [Fixed](scoring-by-medians.md) |
| [173](bug-173-missed-outlasts-its-signers-return.md) | A false `missed` stayed though its signers were back | [Fixed](a-witness-that-has-forgotten-abstains.md) |
| [174](bug-174-span-not-asked-again.md) | After one lost request, the page showed ten minutes as the last hour | Fixed |
| [175](bug-175-sound-gauge-flagged.md) | A sound gauge is flagged after a jump of the river, or after two glitches | [Fixed](scoring-by-medians.md) |
| [176](bug-176-lock-of-a-future-round.md) | A lock from a moment of fast clocks stops the log | [Fixed](jumped-clocks.md) |
| [177](bug-177-an-order-that-leaves-no-quorum.md) | An order moved or removed a witness that the reach could not do without | Fixed |
| [178](bug-178-records-dated-ahead.md) | A record that was dated ahead put off the daily sharing, a plan's failure and every plea | Fixed |
| [179](bug-179-every-restart-a-loss.md) | After a lost lock on the future, each restart counted as a lost disk | Fixed |
| [180](bug-180-watch-and-an-early-missed.md) | A relay that wrote each epoch off at its tick blinded `watch` | Fixed |
| [181](bug-181-move-in-some-reaches.md) | `move` gave a witness a new address in some reaches only | Fixed |
| [182](bug-182-move-left-a-station-stopped.md) | An interrupted `move` left its station stopped | Fixed |
| [183](bug-183-open-epoch-without-its-stations.md) | An open epoch stays `unknown` for good once its stations are swapped and witnesses restart | A [limit](../docs/known-issues.md) |
| [184](bug-184-cache-goes-back.md) | Once no relay was current, the cache went back to the staler one | [Fixed](alerts-expire.md) |
| [185](bug-185-streams-stay-with-a-paused-relay.md) | Behind the cache, a dam and `watch` never got past a relay that was paused | Fixed |
| [186](bug-186-download-from-a-cut-off-relay.md) | The cache took the CSV download from a relay that was cut off | Fixed |
| [187](bug-187-asked-before-its-move.md) | `status` at a site called a witness dead until the date of its move | Fixed |
| [188](bug-188-keyless-relay-lifts-a-warning.md) | A reload lifted a flood warning if the relay had lost the key | Fixed |
| [189](bug-189-held-glitch.md) | One glitch of a gauge that measures seldom got it flagged | [Fixed](scoring-by-medians.md) |

## The features around the agreement

Each entry says what was fixed, and what is left.

| Entry | About |
|---|---|
| [changed-tests-checked](changed-tests-checked.md) | The tests that changed with the fixes, checked |
| [contradictions-settled](contradictions-settled.md) | The documents' 35 contradictions |
| [limits-checked](limits-checked.md) | The arguments that a case cannot be fixed, checked. Many have since been [mended](what-is-left.md#what-was-mended-in-030) |
| [scales](scales.md) | Keeping every level on a known scale. The conversion of stages [went](stages-are-stated.md) |
| [wrong-answers-that-stay](wrong-answers-that-stay.md) | The wrong answers that stay, and why. Many have since been [mended](what-is-left.md#what-was-mended-in-030) |
| [190](bug-190-a-lie-never-sampled.md) | The test of a witness that lies about the present failed by chance |
| [191](bug-191-rows-that-vanished.md) | Rows of a CSV file vanished |
| [192](bug-192-several-readers-of-numbers.md) | Ordinary numbers were refused, and rounded ones taken |
| [193](bug-193-a-parity-error-dropped-a-digit.md) | A parity error dropped a digit |
| [194](bug-194-sdi12-one-answer-behind.md) | SDI-12 answers were one behind |
| [195](bug-195-a-sensor-that-wakes-slowly.md) | A sensor that wakes slowly was never read |
| [196](bug-196-a-loggers-trace.md) | A logger's trace was misread. The guess at a logger [went](gauges-show-life.md) |
| [197](bug-197-gauge-commands.md) | Commands outlived their station, or gave no level |
| [198](bug-198-rtu-stray-and-late.md) | RTU: a stray byte hid the answer, and a late one was taken |
| [199](bug-199-levels-invented-in-an-outage.md) | Others' outages got sound gauges flagged |
| [200](bug-200-old-scale-signed.md) | Stations that missed a calibration got the old scale signed |
| [201](bug-201-calibration-settled-late.md) | A calibration that was settled after its date had readings on the old scale |
| [202](bug-202-tables-of-the-old-datum.md) | A new datum left old tables in force |
| [203](bug-203-fit-without-witnesses.md) | A fit that reached no witness took levels for stages |
| [204](bug-204-fit-takes-rounded-times.md) | The fit took times that a spreadsheet had rounded |
| [205](bug-205-remounted-gauge.md) | A remounted gauge's table was bent in the wrong place |
| [206](bug-206-zero-taken-for-granted.md) | A reference without a table moved the reach to its own zero |
| [207](bug-207-dam-ignores-the-datum.md) | A dam's level jumped by 100 m at quality 1 |
| [208](bug-208-reading-before-its-roster.md) | A relay judged a reading by the stages of the old datum |
| [209](bug-209-no-alerts-after-a-calibration.md) | A calibration silenced flood alerts until somebody converted the stages. The conversion [went](stages-are-stated.md) |
| [210](bug-210-trend-across-two-datums.md) | A trend and an EDR series mixed two datums |
| [211](bug-211-recovery-undoes-a-calibration.md) | A recovery undid a calibration in silence |
| [212](bug-212-lapsed-calibration.md) | A calibration that lapsed stopped the reach until the next page |
| [213](bug-213-vouchers-broke-earlier-dams.md) | Vouchers that named the datum broke earlier dams, and left reports unproved |
| [240](bug-240-flood-reports-deleted.md) | A calibration deleted the reports of earlier floods |
| [241](bug-241-reports-not-copied.md) | A relay did not copy reports that its peer had |
| [242](bug-242-old-vouchers-lost.md) | A relay served reports with a false voucher, or none |
| [243](bug-243-served-reports-lost.md) | A stop lost reports that had been served |
| [244](bug-244-bad-sector-crash-loop.md) | One bad sector stopped a node at every start |
| [245](bug-245-partial-backup-was-sound.md) | A backup that lacked most of the history was called sound |
| [246](bug-246-init-replaced-files.md) | `basin init` replaced the operator's files |
| [247](bug-247-a-second-store.md) | Emptied data directories lost the key, and the spare copies failed in silence |
| [248](bug-248-station-served-before-sync.md) | A power cut took a reading that a station had served |
| [249](bug-249-one-reach-stopped-all.md) | One reach's disk stopped a witness's other reaches |
| [250](bug-250-history-claimed-unread.md) | A witness vouched for history that it had lost |
| [251](bug-251-history-limit-broken.md) | `keep_history` neither bounded nor freed a station's disk |
| [252](bug-252-more-flood-reports-deleted.md) | Three more ways to lose a flood's reports |
| [253](bug-253-reports-missing-in-silence.md) | Reports were missing, and nothing said so |
| [254](bug-254-restored-history-without-its-key.md) | A restored history could not be exported |
| [255](bug-255-witness-done-without-history.md) | A witness without history looked done |
| [256](bug-256-backup-dropped-charter-signature.md) | The authority's backup dropped each charter's signature |
| [290](bug-290-dam-misled-by-two-witnesses.md) | Two witnesses made a running dam take an old level for good |
| [291](bug-291-proposals-under-a-page-taken-back.md) | A page that a recovery took back allowed a second reading |
| [292](bug-292-wait-ends-with-mail-unread.md) | A station's wait could end with the warning unread |
| [293](bug-293-turns-overflow.md) | A permit for the last possible epoch crashed a witness |
| [294](bug-294-second-encoding-of-an-amendment.md) | An amendment had a second encoding |
| [295](bug-295-readings-out-of-order.md) | Lost precommits put readings out of order. Its rule [went](epochs-close-in-order.md) |
| [296](bug-296-two-slow-radios.md) | Two slow radios let 14 liars move a level |
| [297](bug-297-flagged-gauges-help-lies.md) | Flagged gauges pushed the median onto a lie |
| [299](bug-299-hidden-lock-on-an-enactment.md) | One lying witness had a lapsed order enacted, from a past date |
| [300](bug-300-false-record-outlives-the-truth.md) | A record by former witnesses' keys stopped a station for good |
| [301](bug-301-reinstalled-without-the-pin.md) | A witness that was reinstalled without its pinned key voted as a founder. The guess [went](every-start-may-be-a-restore.md) |
| [302](bug-302-forged-branch-in-evidence.md) | A forged branch could win a recovery's evidence |
| [303](bug-303-wiped-word-replayed.md) | A station's word of wiped shares could be replayed after a recovery |
| [304](bug-304-sizes-taken-without-a-warning.md) | `init` took sizes at which liars delay or block epochs, without its warning |
| [330](bug-330-a-lie-ended-a-round-early.md) | A lie about the present turned a 404 into a 503 |
| [331](bug-331-streams-followed-two-fast-clocks.md) | Streams ran into the future beside two fast clocks |
| [332](bug-332-latest-cached-by-a-slow-clock.md) | A slow wall clock let caches keep `latest` too long |
| [333](bug-333-a-stalled-log.md) | A stalled log froze alerts, dams, witnesses and stations |
| [334](bug-334-cache-hid-an-unopened-reach.md) | The cache hid the flood of a reach that the first relay could not open |
| [335](bug-335-cache-stored-nothing.md) | The cache stored nothing while it passed over a relay |
| [336](bug-336-cache-preferred-a-refusal.md) | The cache preferred a relay that had not caught up |
| [337](bug-337-two-signatures-two-alerts.md) | Two signatures of one reading gave two alerts |
| [338](bug-338-silent-reach-repeats-a-stage.md) | New settings repeated the old stage of a silent reach |
| [339](bug-339-alerts-by-the-wall-clock.md) | A relay's wall clock let a warning expire, or dated it in the future |
| [340](bug-340-new-settings-lowered-a-warning.md) | A mistyped stage at one relay ended a real warning |
| [341](bug-341-lacking-epochs-as-no-reading.md) | Stepped history and EDR showed no reading where the relay only lacked one |
| [342](bug-342-python-stream-lost-readings.md) | The Python client's stream dropped, withheld or replayed readings |
| [343](bug-343-python-one-bad-source.md) | One bad source hung or crashed the Python client |
| [344](bug-344-reload-forgot-a-warning.md) | A reload forgot a warning that could not be saved |
| [345](bug-345-wrong-pin-hid-a-flood.md) | A wrong pinned key hid a flood behind the cache |
| [346](bug-346-verify-passed-forgeries.md) | `verify` passed forged rows, and failed genuine files |
| [347](bug-347-warnings-that-outlived-their-messages.md) | Three more alerts were false |
| [348](bug-348-pages-showed-old-news.md) | The residents' pages showed old news as the present |
| [349](bug-349-crowds-within-the-limits.md) | Crowds within the limits killed a relay, or shut its routes |
| [350](bug-350-watch-hung-on-one-relay.md) | One lying relay hung `basin watch` |
| [351](bug-351-own-warning-outlasted-its-flood.md) | A relay's own warning outlasted its flood after a failover |
| [352](bug-352-fleet-page-guessed.md) | The fleet page showed states that it could not know |
| [380](bug-380-an-altered-charter-was-obeyed.md) | An altered charter was obeyed |
| [381](bug-381-a-cancellation-that-cancelled-nothing.md) | A cancellation that cancelled nothing returned 0 |
| [382](bug-382-an-erasure-that-never-happened.md) | "the erasure is settled", with nothing erased |
| [383](bug-383-a-later-plan-cancelled-an-eviction.md) | A later plan cancelled an eviction without a word |
| [384](bug-384-a-new-key-dropped-a-retire.md) | A new authority's key dropped its list's `retire` |
| [385](bug-385-a-failed-command-stayed-live.md) | A command that had failed stayed live for days |
| [386](bug-386-a-counter-order-was-called-done.md) | A row that took a step back was called done |
| [387](bug-387-two-new-witnesses-in-one-list.md) | No list could bring in two witnesses |
| [388](bug-388-a-forgotten-list-number.md) | A damaged list number counted as 0 |
| [389](bug-389-enrol-handed-out-the-old-key.md) | `enrol` handed out the key of an earlier charter |
| [390](bug-390-a-second-join-did-nothing.md) | A second `join` did nothing for a waiting station |
| [391](bug-391-the-waiting-list-grew-too-long.md) | One address made the waiting list unreadable |
| [392](bug-392-advice-that-misled.md) | A huge tolerance passed, and a needless `retire` was advised |
| [393](bug-393-a-recovery-started-or-moved-witnesses.md) | A recovery moved a witness too soon, and had lost ones started |
| [394](bug-394-a-witness-with-a-wrong-clock-counted.md) | A witness with a wrong clock counted as up, and was seated |
| [395](bug-395-a-clock-that-was-once-wrong.md) | A newcomer whose clock was once wrong stopped the reach |
| [396](bug-396-two-moves-stopped-the-reach.md) | A second witness was moved before the first had arrived |
| [397](bug-397-may-restart-counted-too-much.md) | `may-restart` counted witnesses that could not work together |
| [398](bug-398-fleet-said-too-little.md) | `fleet` and an alert misjudged small things |
| [399](bug-399-founders-left-on-the-old-wire-format.md) | Waiting founders never changed their wire format |
| [400](bug-400-small-slips-of-join-and-set.md) | `join` and `set` let slips through |
| [401](bug-401-status-and-check-returned-0.md) | `status` and `check` returned 0 for what does not work |
| [402](bug-402-taking-orders-back-had-gaps.md) | Taking orders back had gaps |
| [403](bug-403-send-told-of-the-wrong-roster.md) | `order send` told of the wrong roster |
| [404](bug-404-may-restart-in-a-steep-flood.md) | `may-restart` let a station go in a steep flood |
| [405](bug-405-a-replaced-key-passed.md) | A replaced authority's key passed, and the new one was refused |
| [406](bug-406-a-node-started-on-anothers-identity.md) | A witness started on another's identity |
| [407](bug-407-a-leaver-kept-its-identity.md) | A leaver kept its identity, on disk or in memory |
| [408](bug-408-restore-converted-the-data.md) | `backup restore` converted the data of a node on the old program |
| [440](bug-440-a-dams-disk.md) | A stalled disk froze a dam, and a moved directory lost its alarm |
| [441](bug-441-epochs-after-the-last-survey.md) | The ledger called epochs lost that nobody had asked for |
| [442](bug-442-tests-that-could-skip-or-clash.md) | Tests could skip in CI, or fail by chance |
| [443](bug-443-a-dials-wait-outlasted-the-fault.md) | Stations stayed away for 32 s after a fault |
| [444](bug-444-deaf-after-a-failed-lookup.md) | A witness was deaf after a failed lookup of its own name |
| [445](bug-445-answers-from-another-address.md) | A witness answered from another address than was dialled |
| [446](bug-446-a-source-filled-a-dams-memory.md) | One source filled a dam's memory |
| [447](bug-447-faults-of-the-fixes-to-gauges.md) | The fixes to gauges and files broke what had worked |
| [460](bug-460-a-link-stayed-full.md) | After a cut of 15 s, a witness's link stayed full |
| [461](bug-461-a-newcomer-missed-a-roster.md) | A newcomer that missed one roster was never seated |
| [462](bug-462-old-holders-stopped-the-pages.md) | After many swaps beside a dead station, a restart of two witnesses stopped the pages |
| [463](bug-463-old-proofs-held-up-new-readings.md) | The proofs of a long outage held up new readings, and each start |
| [464](bug-464-a-witness-passed-on-past-keys.md) | A lying witness could pass on past keys without limit |
| [465](bug-465-pages-waited-behind-an-outage.md) | After a recovery from a long outage, pages waited for a search through it |
| [later-tests-checked](later-tests-checked.md) | The tests that changed with the later fixes, checked |
| [monitors-left-as-they-are](monitors-left-as-they-are.md) | Complaints about the monitors that led to no change |
| [runs-outside-ci](runs-outside-ci.md) | Runs that CI does not make |
| [seeing-a-restore](seeing-a-restore.md) | Telling a restore from a restart. The guess [went](every-start-may-be-a-restore.md) |
| [trials-on-the-agreement](trials-on-the-agreement.md) | Trials at the agreement's remaining faults |
| [500](bug-500-flagged-gauges-let-liars-block.md) | The fix of bug 297 let 14 liars block a reach |
| [501](bug-501-an-outage-used-up-the-wait.md) | An outage or a restart put readings out of order. Its rule [went](epochs-close-in-order.md) |
| [502](bug-502-a-retired-rival-ended-the-wait.md) | Former witnesses' keys put a late epoch out of order. Its rule [went](epochs-close-in-order.md) |
| [503](bug-503-ceremonies-that-did-not-give-way.md) | Liars' ceremonies did not give way to the epoch |
| [504](bug-504-ways-round-the-overtime.md) | Three ways round the wait for slow radios |
| [505](bug-505-attacks-that-did-not-bite.md) | Three attacks did not reach the rules that they test |
| [530](bug-530-small-change-of-datum.md) | A small change of datum passed at a dam or a relay |
| [531](bug-531-dropped-roster-confirmed.md) | A server that had missed a recovery served a dropped roster |
| [532](bug-532-reinstalled-witness-passed-for-new.md) | A reinstalled witness passed for a newcomer. The guess [went](every-start-may-be-a-restore.md) |
| [533](bug-533-station-trusted-former-witnesses-first.md) | A station trusted former witnesses without asking its relays |
| [534](bug-534-restored-nodes-looked-restarted.md) | Nodes that were restored from backups denied a reading, or forked the log. The guess [went](every-start-may-be-a-restore.md) |
| [535](bug-535-dam-forgot-its-datum.md) | A restarted dam forgot its datum |
| [536](bug-536-converted-stages-were-off.md) | Converted flood stages were off. The conversion [went](stages-are-stated.md) |
| [537](bug-537-waiting-table-outlived-its-datum.md) | A waiting newcomer's table outlived its datum. A table is now [part of its swap](a-table-is-part-of-its-swap.md) |
| [560](bug-560-witnesses-stayed-overloaded.md) | After a cut of 15 s, busy witnesses stayed overloaded |
| [561](bug-561-hung-reads-stopped-a-witness.md) | A few reads that hung stopped all of a witness's reaches |
| [562](bug-562-names-without-a-name-server.md) | A node that started without a name server found no witness |
| [563](bug-563-restarts-in-the-dark.md) | Witnesses that restarted in the dark marked no epoch missed (partly open) |
| [564](bug-564-plans-without-dealers.md) | A share waited behind plans that could not succeed |
| [565](bug-565-pages-crawled-after-a-blackout.md) | Each undecided page of a blackout waited by itself |
| [566](bug-566-crash-as-a-recovery-took-hold.md) | A crash as a recovery took hold left a witness abstaining |
| [590](bug-590-removal-beside-unread-damage.md) | A witness was removed while the others had damage that they had not found |
| [591](bug-591-lack-of-history-hidden.md) | Another warning hid that a witness lacks history |
| [592](bug-592-move-without-a-working-quorum.md) | A witness was moved though the others were no working quorum |
| [593](bug-593-identity-left-in-memory.md) | A leaver's identity stayed in its memory |
| [594](bug-594-killed-command-left-steps.md) | A killed command's steps stayed live beside earlier orders. The second process [went](an-expiry-for-each-step.md) |
| [595](bug-595-restored-authority-and-unsent-orders.md) | A restored authority's orders did not kill unsent ones |
| [596](bug-596-late-founding-witnesses.md) | Two founding witnesses that came late never voted. The guess [went](every-start-may-be-a-restore.md) |
| [597](bug-597-wrong-key-backed-up.md) | A wrong key was backed up as the authority |
| [598](bug-598-down-left-processes.md) | `basin down` returned 0 and left processes running |
| [599](bug-599-configure-over-the-old-program.md) | `dpkg --configure` recorded a version whose program did not run |
| [600](bug-600-spoiler-shown-as-ok.md) | `fleet` showed a station that spoils signatures as `ok` |
| [601](bug-601-runbook-left-parts.md) | The runbook left a removed witness's parts on its disk |
| [602](bug-602-list-of-swaps-half-done.md) | A list of swaps can be refused half-way (open) |
| [603](bug-603-undecided-pages-cost-for-ever.md) | A long outage's undecided pages loaded every node, and stalled the pages |
| [604](bug-604-parts-wiped-with-a-damaged-mark.md) | A witness with a damaged mark wiped its spare parts, and the key was lost |
| [605](bug-605-backup-that-ends-early.md) | A backup that ended early was called sound |
| [606](bug-606-cancel-that-did-nothing.md) | A `cancel` that had cancelled nothing returned 0 |
| [607](bug-607-newcomer-on-a-members-identity.md) | A waiting newcomer started on a member's identity |
| [608](bug-608-another-basins-authority-passed.md) | `backup check --keys` passed another basin's authority |
| [609](bug-609-restored-history-without-a-key.md) | A restored history had no key if the rosters differed |
| [610](bug-610-all-who-ask-may-restart.md) | All who asked `may-restart` at once got a yes |
| [611](bug-611-strangers-fill-the-waiting-list.md) | Strangers with many addresses pushed a site off the waiting list |
| [612](bug-612-relay-without-alerts-unseen.md) | `fleet` said nothing of a relay that could raise no alert |
| [613](bug-613-leaver-ignored-its-rate.md) | A leaver ignored `backfill_bytes_per_s` |
| [614](bug-614-founders-of-the-last-release.md) | Waiting founders of the last release miss a change of wire format (open) |
| [615](bug-615-restart-beside-a-slow-disk.md) | `may-restart` said yes beside a witness with a slow disk |
| [616](bug-616-small-slips-of-the-tools.md) | Small slips of `plan`, `send`, `check` and `fleet` |
| [617](bug-617-waiting-move-blocked-a-replacement.md) | A waiting move blocked a dead witness's replacement |
| [618](bug-618-timely-cancel-called-late.md) | A `cancel` that had worked was called too late |
| [630](bug-630-feed-lacked-a-reach.md) | The public feed lacked a flood, if each relay lacked a different reach |
| [631](bug-631-replaced-warning-was-lowered.md) | A relay with a slightly higher stage lowered the others' warning |
| [632](bug-632-fast-clock-without-a-quorum.md) | A relay that started on a fast clock, and reached no quorum, dated renewals in the future |
| [633](bug-633-warning-repeated-after-a-gap.md) | A warning was repeated whenever an epoch was lacking |
| [634](bug-634-caught-up-by-one-witness.md) | A relay took one witness's word that it had caught up |
| [635](bug-635-old-latest-after-a-rollback.md) | Witnesses that were rolled back together gave an old `latest` |
| [636](bug-636-reports-without-a-voucher.md) | A starting relay gave reports without their voucher |
| [637](bug-637-three-fast-clocks.md) | Streams ran into the future beside three fast clocks |
| [638](bug-638-roster-refused-beside-a-quorum.md) | `roster` was refused though a quorum answered |
| [639](bug-639-unknown-rows-in-a-stepped-history.md) | A stepped history had rows that were no readings |
| [640](bug-640-reports-lost-without-relays.md) | Reports were lost if every relay was away for two minutes |
| [641](bug-641-no-stream-for-a-dam.md) | A dam got no stream once the public had taken them all |
| [642](bug-642-cache-kept-to-a-crowded-relay.md) | The cache passed on a crowded relay's 503 |
| [643](bug-643-python-client-believed-missed.md) | A lying source could hide readings from the Python client |
| [644](bug-644-python-stream-took-an-order-for-a-recovery.md) | The Python stream skipped readings after any order |
| [645](bug-645-verify-refused-genuine-files.md) | `verify` refused genuine files, and passed a false datum |
| [646](bug-646-lacking-read-as-missed.md) | Three clients said "no reading" of an epoch that was only lacking |
| [647](bug-647-feed-too-long-for-the-memory.md) | A feed that did not fit the memory was refused |
| [680](bug-680-slow-tests-rewrote-samples.md) | `scripts/slow-tests` ran the tools that rewrite frozen samples |
| [681](bug-681-messages-without-a-sample.md) | Fifteen kinds of message had no frozen sample |
| [682](bug-682-ordeal-mixed-expected-failure.md) | `ordeal-mixed` failed for a known issue, which could hide others |
| [683](bug-683-a-slow-copy-passed-for-a-logger.md) | A recording that was copied slowly passed for a logger's file. The guess at a logger [went](gauges-show-life.md) |
| [684](bug-684-sdi12-noise-between-answers.md) | SDI-12 gave no level beside a prompt with digits or a clipped echo |
| [685](bug-685-numbers-from-printf.md) | Two of C's spellings were misjudged |
| [686](bug-686-safeguards-could-not-all-run.md) | `scripts/safeguards` stopped before it took any safeguard out |
| [687](bug-687-later-tables-raised-a-stage.md) | Later tables raised a converted flood stage too far. The conversion [went](stages-are-stated.md) |
| [700](bug-700-restarted-reach-kept-its-index.md) | A reach that started again went by a directory that was gone |
| [701](bug-701-404-for-an-unopened-reach.md) | A server said 404 of a reach that it could not open |
| [702](bug-702-restore-passed-over-a-damaged-charter.md) | `backup restore` said "Restored" without a reach whose charter was damaged |
| [703](bug-703-unopened-reach-was-never-tried-again.md) | A reach that could not be opened was never tried again, and one that hung kept all from starting |
| [704](bug-704-one-reachs-write-ended-a-relay.md) | One reach's failed write ended a whole relay, or a witness that had left |
| [705](bug-705-hung-disk-kept-a-node-from-stopping.md) | A hung disk kept a witness from stopping |
| [706](bug-706-restored-reading-never-spread.md) | A restored reading under an undecided page never spread |
| [880](bug-880-stepped-history-left-out-a-flood.md) | Python's stepped history left out a flood |
| [881](bug-881-verify-passed-forged-cells.md) | `verify` passed forged cells, and refused genuine files |
| [882](bug-882-hydrograph-without-the-flood.md) | The cache gave a hydrograph and a download without the flood |
| [883](bug-883-overview-denied-a-flood.md) | The overview denied the flood of a reach that its relay could not open |
| [884](bug-884-audit-part-refused-the-open-page.md) | `audit --part` failed an export of the last minutes |
| [885](bug-885-failure-taken-for-no-page.md) | Python's stream took a failed request for "no page" |
| [a-stations-memory](a-stations-memory.md) | A station's memory |
| [answers-that-stay-open](answers-that-stay-open.md) | Faults of relays and dams that stay open |
| [gauges-that-give-no-sign](gauges-that-give-no-sign.md) | Gauges that give no sign of a fault. Most must now [show life](gauges-show-life.md) |
| [last-tests-and-arguments-checked](last-tests-and-arguments-checked.md) | The last tests and arguments, checked |
| [leads-from-the-last-record](leads-from-the-last-record.md) | Leads that led to no change of the code |
| [trials-on-stolen-keys](trials-on-stolen-keys.md) | Trials at the wrong answers that had only been reasoned about. Many have since been [mended](what-is-left.md#what-was-mended-in-030) |
| [waits-that-stay](waits-that-stay.md) | The waits that are left after a fault |
| [what-is-left](what-is-left.md) | The wrong answers and losses that are left |
| [720](bug-720-copied-files-left-epochs-unknown.md) | The fix of bug 534 left epochs `unknown` after a move. The guess [went](every-start-may-be-a-restore.md) |
| [721](bug-721-fleet-hid-the-way-out.md) | `fleet` did not name `basin vouch` |
| [722](bug-722-shed-epochs-were-not-missed-in-time.md) | A shed epoch cost a busy witness more than a signed one |
| [723](bug-723-two-fast-clocks-and-a-death.md) | An epoch stayed `unknown` beside two fast clocks and a witness that had just died |
| [724](bug-724-newcomers-restarted-in-a-recovery.md) | A new witness that restarted during a recovery left the reach stopped |
| [725](bug-725-newcomers-without-a-pin.md) | A recovery's newcomers without the pinned key called themselves reinstalled |
| [726](bug-726-parts-wiped-without-a-pin.md) | A witness without its mark and pinned key wiped its spare parts |
| [727](bug-727-witness-stayed-postponed.md) | A witness that had shed an epoch went on holding back leaders' proposals |
| [728](bug-728-restart-hid-a-restore.md) | One restart hid a restore from a witness. The guess [went](every-start-may-be-a-restore.md) |
| [750](bug-750-new-dam-beside-old-stations.md) | An upgraded dam lost a reading at each change of roster, beside old stations. Its rule [went](the-stations-answer-a-challenge.md) |
| [751](bug-751-upgraded-dam-refused-its-datum.md) | An upgraded dam refused its own datum |
| [752](bug-752-stream-waited-for-a-first-page.md) | A Python stream from the start waited for the first page (partly open) |
| [753](bug-753-converted-stages-hid-floods.md) | Converted flood stages could be too high with no liar. The conversion [went](stages-are-stated.md) |
| [754](bug-754-mistyped-datum-raised-no-alert.md) | A relay that started with a mistyped datum raised no alert, and was healthy |
| [755](bug-755-dam-lost-https-by-its-clock.md) | A dam with a wrong clock lost its `https` sources (open) |
| [756](bug-756-reports-took-one-relays-verdict.md) | `basin reports` listed a signed epoch as `missed` or `unknown` |
| [757](bug-757-reports-lost-after-a-day.md) | Reports were lost if every relay was away for over a day. The deletion by age [went](receipts-for-reports.md) |
| [758](bug-758-borrowed-alerts-misled.md) | A peer could end a warning in the public feed, or bring one back |
| [759](bug-759-peers-earlier-warning-stood.md) | A peer's own warning outlasted the all clear |
| [760](bug-760-one-witness-thinned-reports.md) | One witness could thin a paused or emptied relay's reports |
| [761](bug-761-unlisted-reach-kept-doubting.md) | A reach that a reload took out of the residents' file kept its scale in doubt |
| [762](bug-762-remounted-gauges-moved-a-stage.md) | Gauges that were remounted in turn moved a converted stage. The conversion [went](stages-are-stated.md) |
| [780](bug-780-hung-read-held-up-other-reaches.md) | A read that hung on one reach's disk held up the others |
| [781](bug-781-move-beside-another-step.md) | A witness moved beside a wrong clock or a cut link, while another step waited. The rest is [fixed](one-word-for-one-step.md) |
| [782](bug-782-unhealthy-after-a-recovery.md) | After a recovery, new and restarted servers were unhealthy until the next page |
| [783](bug-783-hung-reach-silenced-a-relay.md) | One reach's hung disk silenced a relay, or stopped its catching up |
| [784](bug-784-late-cancel-returned-0.md) | A `cancel` that came too late still returned 0 |
| [785](bug-785-slow-disk-passed-after-a-start.md) | A witness's slow disk passed for quick just after its start |
| [786](bug-786-tools-passed-over-a-broken-relay.md) | The tools passed over a relay that was off or broken |
| [787](bug-787-may-restart-beside-the-last-release.md) | `may-restart` never said yes beside witnesses of the last release |
| [788](bug-788-hung-proof-stopped-every-stream.md) | A hung read of one proof stopped every stream of a witness |
| [810](bug-810-recovery-signed-a-second-page.md) | A recovery signed a second page, though stations showed the first |
| [811](bug-811-recovery-by-former-witnesses.md) | Former witnesses' keys made a recovery that undid their removal |
| [812](bug-812-old-voucher-proved-a-false-bound.md) | An old voucher proved a false bound to a dam |
| [813](bug-813-liars-starved-every-ceremony.md) | Liars kept every ceremony from starting |
| [814](bug-814-emptied-witnesses-broke-the-order.md) | Emptied witnesses published readings out of order. Its rule [went](epochs-close-in-order.md) |
| [815](bug-815-a-stranger-hid-a-witness.md) | A stranger at one of a name's addresses hid the witness |
| [840](bug-840-sigterm-unheard-on-a-hung-first-thread.md) | A node ignored SIGTERM while its first thread hung on a disk |
| [841](bug-841-new-machine-heard-of-no-links.md) | A reach that started again within its process never heard of its links. It is [fixed](warnings-are-typed.md) |
| [842](bug-842-deleted-report-file-stopped-all-syncs.md) | One report file that was deleted by hand stopped all later syncs |
| [843](bug-843-failed-listing-lost-all-vouchers.md) | A failed listing was taken for having no vouchers |
| [860](bug-860-a-stalled-copy-passed-for-a-logger.md) | A slow copy that stalled passed for a logger's file. The guess at a logger [went](gauges-show-life.md) |
| [861](bug-861-sdi12-answers-outlived-a-measurement.md) | SDI-12 answers outlived the measurement that asked for them |
| [862](bug-862-planned-newcomer-on-a-members-identity.md) | A newcomer that had not applied started on a member's identity |
| [863](bug-863-backup-of-a-witness-that-fell-behind.md) | The backup of a witness that had fallen behind was called whole |
| [864](bug-864-relay-stalled-without-its-pins.md) | A relay whose `pins/` had vanished stalled at the next roster |

## Bytes, CPU and scale

| Entry | About | Now |
|---|---|---|
| [a-pool-of-threads](a-pool-of-threads.md) | A pool of threads, and what it does not cure | Stands |
| [a-stations-messages](a-stations-messages.md) | A station's messages | Stands |
| [a-thousand-reaches](a-thousand-reaches.md) | A thousand reaches on four witnesses | Stands |
| [aggregated-nonce](aggregated-nonce.md) | One aggregated nonce, and commitments without a subgroup test | Stands |
| [bytes-and-cpu-runs](bytes-and-cpu-runs.md) | The runs behind the bytes and CPU | Stands |
| [cheaper-checks](cheaper-checks.md) | The other checks of an epoch and of a ceremony | Stands |
| [cheaper-floods](cheaper-floods.md) | Cheaper floods | Stands |
| [checking-a-year](checking-a-year.md) | Checking a year of readings | Stands |
| [congestion](congestion.md) | Congestion collapse on a witness's link | Stands |
| [copying-history](copying-history.md) | Copying history | Stands |
| [crowds-apart-from-dams](crowds-apart-from-dams.md) | Keeping crowds apart from dams | Stands |
| [cryptography-review](cryptography-review.md) | A review of the new cryptography | Stands |
| [fewer-syncs](fewer-syncs.md) | Fewer syncs, and none on the machine's thread | Stands |
| [half-aggregated-reports](half-aggregated-reports.md) | Half-aggregated reports | Stands |
| [no-idle-polling](no-idle-polling.md) | No idle polling | Stands |
| [one-log-for-many-reaches](one-log-for-many-reaches.md) | One log for many reaches, or files for each | Reversed in [shared-logs](shared-logs.md) |
| [routine-key-work](routine-key-work.md) | Routine key work: fewer sharings, and cheaper ones | Stands |
| [sealed-datagrams](sealed-datagrams.md) | Sealed datagrams beside QUIC | Stands |
| [second-link](second-link.md) | A station's second link | Stands |

## The witnesses' agreement

| Entry | About | Now |
|---|---|---|
| [witnesses-choose](witnesses-choose.md) | The witnesses choose the level | Stands |
| [shares-as-votes](shares-as-votes.md) | A station's share is its vote | Stands |
| [on-time-among-liars](on-time-among-liars.md) | The race of the two agreements, and blame | Stands |
| [runs-after-the-agreement](runs-after-the-agreement.md) | The last checks, and a fault that CI found | Stands |
| [agreement-tests](agreement-tests.md) | Tests and judges that changed with the agreement | Stands |

## Running a fleet on real rivers

| Entry | About | Now |
|---|---|---|
| [fleet-health](fleet-health.md) | Seeing who is out, from the witnesses alone | Stands |
| [joining](joining.md) | Joining, and adding a reach to running servers | Stands |
| [backups](backups.md) | Backups | Stands |
| [arm-packages](arm-packages.md) | ARM packages, and the units under systemd | Stands |
| [changing-the-wire-format](changing-the-wire-format.md) | Changing the wire format without an outage | Stands |
| [limiting-history](limiting-history.md) | Limiting history | Stands |
| [runbooks-from-the-package](runbooks-from-the-package.md) | The runbooks, followed by somebody who did not write them | Stands |
| [operators-slips](operators-slips.md) | What that trial changed in the product | Stands |
| [calibration-tables](calibration-tables.md) | Calibration tables | Stands, but a newcomer's table is [part of its swap](a-table-is-part-of-its-swap.md) |
| [evidence](evidence.md) | Reports travel ahead of their reading | Stands |
| [the-python-client](the-python-client.md) | The Python client | Stands |
| [drawing-the-river](drawing-the-river.md) | Drawing the basin as a river | Stands |

## One change for each family of bugs

| Entry | About | Now |
|---|---|---|
| [a-witness-that-has-forgotten-abstains](a-witness-that-has-forgotten-abstains.md) | Lost disks, and the one question `may_vote` | The marks stand. Abstaining went for [epochs](epochs-close-in-order.md), and the log has [a new rule](every-start-may-be-a-restore.md) |
| [jumped-clocks](jumped-clocks.md) | Clocks that have jumped do not vouch for each other | Stands |
| [no-new-permit](no-new-permit.md) | No new permit while an old one is unsigned | Stands, as part of [epochs-close-in-order](epochs-close-in-order.md) |
| [orders-enacted-by-the-log](orders-enacted-by-the-log.md) | The authority proposes, and the log enacts | Stands |
| [orders-at-the-desk](orders-at-the-desk.md) | A day's orders in three commands | Stands, with [an expiry for each step](an-expiry-for-each-step.md) |
| [recovering-a-reach](recovering-a-reach.md) | `basin recover`, and the attacks on its design | Stands |
| [attacking-orders](attacking-orders.md) | What held, and four faults of a recovery beside a lying witness | Stands |
| [asking-about-the-present](asking-about-the-present.md) | A server asks the witnesses about the present | Stands |
| [dam-time-from-the-witnesses](dam-time-from-the-witnesses.md) | A dam takes its time from the witnesses | Stands, with [a challenge](the-stations-answer-a-challenge.md) |
| [alerts-expire](alerts-expire.md) | Alerts expire and are renewed | Stands, with [more references](warnings-from-the-bracket.md) |
| [scoring-by-medians](scoring-by-medians.md) | Medians of differences, and `not judged` | Stands |
| [gauge-values](gauge-values.md) | Values that cannot be levels | Stands |
| [frozen-encodings](frozen-encodings.md) | Golden bytes, and refusing what does not decode | Stands |
| [replaced-tests-checked](replaced-tests-checked.md) | An independent check of the tests that these changes replaced | Stands |
| [runs-after-the-root-changes](runs-after-the-root-changes.md) | The full basin, and two faults that CI found | Stands |

## The second design

| Entry | About | Now |
|---|---|---|
| [second-design](second-design.md) | Why the first design was left, and the choices in building this one | Stands |
| [second-simulator](second-simulator.md) | The judge by the second table, and what it found | Stands |
| [uplink-among-stations](uplink-among-stations.md) | What `--witnesses 0` needs of a link, and why no rule makes radios safe | Went, with that mode ([bug 9](bug-09-no-witnesses.md)) |
| [dialling-out](dialling-out.md) | Stations dial out, and a connection outlives its address | Stands |
| [packet-repair](packet-repair.md) | Lost packets are repaired, not messages | Stands |
| [reaches-apart](reaches-apart.md) | A thread and a set of links for each reach | Stands, but for the shared socket |
| [flooded-basin](flooded-basin.md) | Smaller rations, a socket for each reach, and fewer ceremonies | Stands |
| [the-honest-end](the-honest-end.md) | Among few reports, the expected level is favoured | Went, but for ties ([bug 8](bug-08-minority-of-lies.md)) |
| [dying-leaders](dying-leaders.md) | A leader that shows no signature is replaced | Went, with the terms: see [witnesses-choose](witnesses-choose.md) |
| [a-2-gb-plan](a-2-gb-plan.md) | Fewer bytes, and hedged attempts: tried or weighed, and not kept | Stands |
| [scale](scale.md) | 320 reaches on four witnesses, started at once | Stands |
| [slow-links](slow-links.md) | Processor time in the simulator; Δ and period for LTE-M and satellite | Stands |
| [relay-trust](relay-trust.md) | A relay takes only what proves itself | Stands |
| [signing-rosters](signing-rosters.md) | The authority's only state is its file of rosters, and it signs only on proof | Stands |
| [witness-swaps](witness-swaps.md) | Why a witness's swap takes up to three periods | Stands |
| [missed-proofs](missed-proofs.md) | The proofs of missed epochs are kept on disk, as history | Stands |
| [true-answers](true-answers.md) | What a leaver, `audit` and `retire` may claim | Stands |

## Gauges, disks, dams and residents

| Entry | About | Now |
|---|---|---|
| [archive-format](archive-format.md) | An epoch's number is its place on the disk | Stands |
| [saved-state](saved-state.md) | Two logs of fixed size take turns | Stands, though stations no longer save a permit |
| [nonce-torsion](nonce-torsion.md) | Nonce commitments are not tested for torsion | Went: they are now ([bug 46](bug-46-small-openings.md)) |
| [scoring-gauges](scoring-gauges.md) | Gauges are compared in pairs | Stands |
| [lags-and-liars](lags-and-liars.md) | A lag must follow a law, and the worst pair is allowed for | Stands |
| [late-gauge-answers](late-gauge-answers.md) | After a serial gauge's timeout, an epoch is let pass | Stands |
| [synthetic-traces](synthetic-traces.md) | Synthetic traces have dead sensors only on request | Stands |
| [dam-acceptance](dam-acceptance.md) | A dam believes a signature and its own clock | Replaced: a dam also needs [the reports](dams-act-on-the-bracket.md) and [the witnesses' time](dam-time-from-the-witnesses.md) |
| [dam-modbus-server](dam-modbus-server.md) | The dam frames its own Modbus answers | Stands |
| [residents-page](residents-page.md) | The page checks every number that it shows | Stands |
| [crowds](crowds.md) | HTTP is paced, and shared out by origin | Stands; the figures are the first design's |
| [process-control](process-control.md) | Which process a pid file names | Stands |

## Testing

| Entry | About | Now |
|---|---|---|
| [outside-judge](outside-judge.md) | Clients record, and one function judges afterwards | Stands |
| [simulator-judge](simulator-judge.md) | Promises are demanded where owed, and a signature counts if it could be made | Stands |
| [who-is-out](who-is-out.md) | Only injected faults put a station out | Stands; the breaches that it found went with the first design |
| [excuses](excuses.md) | What a judge may excuse | The method stands; the excuses went with the first design |
| [liars](liars.md) | A liar is an honest node in a shell of tricks | Stands; the holes that they found went with the first design |
| [fuzzing](fuzzing.md) | Live machines are fuzzed from recorded tapes | Stands |
| [removed-safeguards](removed-safeguards.md) | Safeguards are taken out of a copy of the source | Stands, with a new list |
| [retired-tests](retired-tests.md) | What became of each of the first design's tests | Stands |

## The first design's epochs

| Entry | About | Now |
|---|---|---|
| [baseline](baseline.md) | The slow agreement alone | Went |
| [fast-agreement](fast-agreement.md) | Agreement in one round trip, with a slow path | Went; its echoes and certificates are in A3 to A6 |
| [star-or-all-to-all](star-or-all-to-all.md) | Echoes to all, not to the leader | Went: stations talk only to witnesses |
| [deputy](deputy.md) | A deputy for a dead leader | Went: the second view serves (A8) |
| [hoarded-mandates](hoarded-mandates.md) | When a station may complain of a new leader | Went; see A11 |
| [stragglers](stragglers.md) | A station that hears everything late follows the others | Went |
| [signing-attempts](signing-attempts.md) | One signing attempt at a time, or several | Went: witnesses coordinate (S2) |
| [greedy-coordinators](greedy-coordinators.md) | Lying coordinators who use up the processor | Went: witnesses coordinate (S2) |
| [missed-and-unknown](missed-and-unknown.md) | Trials and appeals before an epoch is missed | Went: the witnesses' consensus settles it (C) |
| [scorecard-agreement](scorecard-agreement.md) | A broadcast for the scorecard | Went: it is on a page (K7) |
| [overload](overload.md) | Asking less often on a starved machine | Went; the search for outcomes was rewritten |

## The first design's keys

| Entry | About | Now |
|---|---|---|
| [ceremony-paces](ceremony-paces.md) | Ceremonies at several paces | Went: a plan waits on a board (K2) |
| [appraisals](appraisals.md) | Agreeing on what is said of the dealings | Went; see K4 |
| [choked-links](choked-links.md) | Stoppage time for choked links | Went |
| [false-objections](false-objections.md) | A liar who objects to every ceremony | Went |
| [starved-ceremonies](starved-ceremonies.md) | Ceremonies that give way under load | Went |
| [willing-swaps](willing-swaps.md) | A willing swap in ten seconds | Went: the authority dates a roster (R1) |
| [one-successor](one-successor.md) | Electing one successor for a generation | Went: the authority dates a roster (R1) |
| [rescue](rescue.md) | Dealing again from an older sharing | Went; the idea is in K2 |
| [spare-hearings](spare-hearings.md) | Signing with older shares | Went; the idea is in S5 |
| [repairs-in-time](repairs-in-time.md) | Repairing a lost share among liars | Went: a share comes back from its parts (K5) |
| [key-holes](key-holes.md) | The holes that a review found in the key | Went, and is why |

## The first design's transport

| Entry | About | Now |
|---|---|---|
| [knocks](knocks.md) | Knock first, dial second | Went; a knock now works as in [dialling-out](dialling-out.md) |
| [one-trip](one-trip.md) | Two repairs for each urgent message | Went; see [packet-repair](packet-repair.md) |
| [downlinks](downlinks.md) | Credit for the downlink | Went: no station can address another |
| [peer-budgets](peer-budgets.md) | Peers are billed in processor time, and the cheapest goes first | Stands, with other limits |
| [memory](memory.md) | A limit on QUIC's streams | Went: each lane is one stream |

## Records of runs

| Entry | About | Now |
|---|---|---|
| [second-campaign](second-campaign.md) | Every fault scenario on the second design, and those that failed | Open: `basin-plead` |
| [first-against-second](first-against-second.md) | Both designs in turn on the same links, and what the second loses | Stands |
| [first-design-performance](first-design-performance.md) | 960 stations on one machine | The first design's |
| [first-design-links](first-design-links.md) | Cellular links, the worst epoch, and 320 reaches | The first design's |
| [first-design-on-field](first-design-on-field.md) | Field links, to compare the second design with | The first design's |
| [first-design-testing](first-design-testing.md) | The simulator, faults, power cuts and fuzzing, and what each found | The first design's |
| [first-design-scorecards](first-design-scorecards.md) | How soon a drifting gauge was flagged | The first design's; the arithmetic stands |
