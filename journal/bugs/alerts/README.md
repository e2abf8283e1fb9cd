# Bugs in flood alerts and the residents' page

[The journal's front page](../../README.md) says how to read these entries.

| Bug | About | Now |
|--:|---|---|
| [19](bug-19-lost-alerts.md) | No flood alert, or one that never ends, after a relay restarts or pauses | [Fixed](../../relays/alerts-expire.md) |
| [20](bug-20-residents-page.md) | The residents' page hides a flood | Fixed |
| [77](bug-77-restaged-alerts.md) | A warning stood for ever after the stages were changed in a flood | Fixed |
| [80](bug-80-damaged-alerts.md) | One flipped bit was served as an alert with a forged reading | Fixed |
| [87](bug-87-hydrograph-gaps.md) | An open page never filled a gap in its hydrograph | Fixed |
| [91](bug-91-alerts-outlive-the-data.md) | A warning stood for ever after a relay's data was replaced | Fixed |
| [110](bug-110-old-stages.md) | A page that was left open never learned of new flood stages | Fixed |
| [126](bug-126-another-sender.md) | A warning stood for ever after the alerts' sender or status was changed in a flood | [Fixed](../../relays/alerts-expire.md) |
| [135](bug-135-restated-stage.md) | A change of a stage's severity or words reached nobody who was already warned | Fixed |
| [139](bug-139-page-keeps-the-old-key.md) | A page that was left open never learned of a new key | Fixed |
| [155](bug-155-spent-names.md) | A change of the stages in a flood left no warning at all | [Fixed](../../relays/alerts-expire.md) |
| [161](bug-161-longer-period.md) | A relay gave no alert again after its reach was commissioned anew with a longer period | Fixed |
| [162](bug-162-relay-without-a-key.md) | A relay that lacked one reach's key hid its flood | Fixed |
| [174](bug-174-span-not-asked-again.md) | After one lost request, the page showed ten minutes as the last hour | Fixed |
| [188](bug-188-keyless-relay-lifts-a-warning.md) | A reload lifted a flood warning if the relay had lost the key | Fixed |
| [208](bug-208-reading-before-its-roster.md) | A relay judged a reading by the stages of the old datum | See the entry |
| [209](bug-209-no-alerts-after-a-calibration.md) | A calibration silenced flood alerts until somebody converted the stages. The conversion [went](../../relays/stages-are-stated.md) | See the entry |
| [210](bug-210-trend-across-two-datums.md) | A trend and an EDR series mixed two datums | See the entry |
| [337](bug-337-two-signatures-two-alerts.md) | Two signatures of one reading gave two alerts | See the entry |
| [338](bug-338-silent-reach-repeats-a-stage.md) | New settings repeated the old stage of a silent reach | See the entry |
| [339](bug-339-alerts-by-the-wall-clock.md) | A relay's wall clock let a warning expire, or dated it in the future | See the entry |
| [340](bug-340-new-settings-lowered-a-warning.md) | A mistyped stage at one relay ended a real warning | See the entry |
| [344](bug-344-reload-forgot-a-warning.md) | A reload forgot a warning that could not be saved | See the entry |
| [347](bug-347-warnings-that-outlived-their-messages.md) | Three more alerts were false | See the entry |
| [348](bug-348-pages-showed-old-news.md) | The residents' pages showed old news as the present | See the entry |
| [351](bug-351-own-warning-outlasted-its-flood.md) | A relay's own warning outlasted its flood after a failover | See the entry |
| [536](bug-536-converted-stages-were-off.md) | Converted flood stages were off. The conversion [went](../../relays/stages-are-stated.md) | See the entry |
| [630](bug-630-feed-lacked-a-reach.md) | The public feed lacked a flood, if each relay lacked a different reach | See the entry |
| [631](bug-631-replaced-warning-was-lowered.md) | A relay with a slightly higher stage lowered the others' warning | See the entry |
| [632](bug-632-fast-clock-without-a-quorum.md) | A relay that started on a fast clock, and reached no quorum, dated renewals in the future | See the entry |
| [633](bug-633-warning-repeated-after-a-gap.md) | A warning was repeated whenever an epoch was lacking | See the entry |
| [647](bug-647-feed-too-long-for-the-memory.md) | A feed that did not fit the memory was refused | See the entry |
| [687](bug-687-later-tables-raised-a-stage.md) | Later tables raised a converted flood stage too far. The conversion [went](../../relays/stages-are-stated.md) | See the entry |
| [753](bug-753-converted-stages-hid-floods.md) | Converted flood stages could be too high with no liar. The conversion [went](../../relays/stages-are-stated.md) | See the entry |
| [754](bug-754-mistyped-datum-raised-no-alert.md) | A relay that started with a mistyped datum raised no alert, and was healthy | See the entry |
| [758](bug-758-borrowed-alerts-misled.md) | A peer could end a warning in the public feed, or bring one back | See the entry |
| [759](bug-759-peers-earlier-warning-stood.md) | A peer's own warning outlasted the all clear | See the entry |
| [761](bug-761-unlisted-reach-kept-doubting.md) | A reach that a reload took out of the residents' file kept its scale in doubt | See the entry |
| [762](bug-762-remounted-gauges-moved-a-stage.md) | Gauges that were remounted in turn moved a converted stage. The conversion [went](../../relays/stages-are-stated.md) | See the entry |
| [883](bug-883-overview-denied-a-flood.md) | The overview denied the flood of a reach that its relay could not open | See the entry |
| [1120](bug-1120-a-crest-in-late-reports.md) | A relay never warned of a crest that only late reports proved | See the entry |
| [1121](bug-1121-the-officer-missed-a-slowly-copied-crest.md) | The duty officer never heard of a crest that was copied slowly | See the entry |
| [1122](bug-1122-a-real-flood-told-as-a-test.md) | The duty officer heard of a real flood only as a test | See the entry |
| [1123](bug-1123-a-reach-without-stages-was-on-no-datum.md) | A calibrated reach without stages had its warning renewed for ever | See the entry |
| [1124](bug-1124-a-peers-replaced-warning.md) | A peer's warning outlasted the all clear | See the entry |
| [1125](bug-1125-warnings-of-a-closed-reach.md) | A closed reach got new warnings for ever | See the entry |
| [1126](bug-1126-notices-dropped-or-blocked.md) | Notices were dropped, or blocked by one that was refused | See the entry |
| [1127](bug-1127-silent-0.md) | Every silence before a relay's first reading had one id | See the entry |
| [1128](bug-1128-a-read-error-wiped-notices-and-stages.md) | A read error wiped the waiting notices and the remembered stages | See the entry |
| [1129](bug-1129-ripples-turned-the-trend.md) | The page said "Down" of a rising river | See the entry |
| [1130](bug-1130-the-page-passed-over-brackets.md) | The page passed over what brackets proved | See the entry |
| [1131](bug-1131-a-polygon-without-an-area.md) | A polygon that was only a line was accepted | See the entry |
| [1132](bug-1132-a-self-signed-certificate.md) | A plain self-signed certificate was refused without a reason | See the entry |
| [1407](bug-1407-the-gate-hides-a-standing-warning.md) | The gate of the datum hid a standing flood warning | See the entry |
| [1424](bug-1424-an-edit-hides-a-missed-crest.md) | An edit keeps a missed crest from the duty officer | See the entry |
| [1644](bug-1644-a-renamed-stage-hides-a-missed-crest.md) | A renamed stage keeps a missed crest from the duty officer | See the entry |
| [1883](bug-1883-an-edit-hides-a-missed-public-flood.md) | An edit of the settings keeps a missed public flood from the agency | See the entry |
| [1884](bug-1884-a-name-that-moves-down-a-stage.md) | A name that moves to a lower stage keeps a missed crest from the duty officer | See the entry |
| [1744](bug-1744-floods-without-a-place-had-few-turns.md) | Floods without a place had few turns, and floods held up the parking | See the entry |
| [1853](bug-1853-late-crests-are-not-told.md) | The duty officer was not told of a crest in late evidence, or across a change of datum | See the entry |
| [1854](bug-1854-relays-that-cannot-reach-each-other.md) | The cache's feed lacked a flood while the relays could not reach each other | See the entry |
| [1859](bug-1859-a-warning-is-repeated-after-a-gap.md) | A relay without peers repeats its warning after a gap (open) | See the entry |
| [1924](bug-1924-a-change-of-datum-tells-of-a-flood-that-was-none.md) | After a change of datum, lowered stages cause notices for the past | See the entry |
| [1980](bug-1980-a-graver-stage-is-taken-for-told.md) | A new, graver stage is never told if it takes a lowered stage's level | See the entry |
| [1981](bug-1981-an-added-stage-warns-of-a-past-crest.md) | An added public stage raises an alert for a crest that the relay had watched | See the entry |
| [2063](bug-2063-an-emptied-relay-tells-of-a-false-flood.md) | An emptied relay tells the duty officer of a stage that was not reached | See the entry |
| [2066](bug-2066-a-warning-outlasts-a-lost-pin-dir.md) | A warning outlasts its flood after a relay has lost its `pin_dir` | See the entry |
| [2080](bug-2080-a-mistyped-stage-lifts-the-pages-warning.md) | A mistyped stage lifts the warning on the residents' page | See the entry |
| [2082](bug-2082-a-lowered-stage-hides-a-missed-crest.md) | A lowered stage hides a major crest that the relay has missed | See the entry |
| [2083](bug-2083-a-name-that-moves-up-hides-the-top-stage.md) | A new top stage is never told if it takes the old top stage's name | See the entry |
| [2085](bug-2085-an-edit-after-a-new-datum-warns-of-a-past-flood.md) | After a change of datum, an edit raises an alert for a flood that is over | See the entry |
| [2086](bug-2086-a-stage-that-becomes-notify-only-hides-a-missed-crest.md) | A missed crest is untold if its stage has become `notify_only` | See the entry |
| [2087](bug-2087-an-edit-and-a-new-datum-hide-a-missed-crest.md) | An edit and a new datum together hide a missed crest from the duty officer | See the entry |
| [2089](bug-2089-the-chart-draws-another-datums-stages.md) | The hydrograph draws another datum's stages against the level | See the entry |
| [2090](bug-2090-a-raised-stage-gives-an-all-clear-for-the-past.md) | A raised lowest stage gives an alert and an all clear for the past | See the entry |
| [2091](bug-2091-a-new-datum-lifts-the-pages-warning.md) | A change of datum lifts the page's warning while the river is within the hysteresis | See the entry |
| [2092](bug-2092-the-list-of-alerts-marks-the-wrong-warning.md) | `/alerts.html` says for ever that an expired warning stands | See the entry |
| [2093](bug-2093-a-stage-that-was-once-too-low-is-never-told-again.md) | A duty stage that was once set too low is never told again | See the entry |
| [2094](bug-2094-an-exercise-becomes-a-real-notice.md) | The end of an exercise posts a real notice of an extreme flood | See the entry |
| [2340](bug-2340-settings-without-notify-leave-a-false-flood.md) | Settings that are loaded without `[notify]` leave a false flood for the agency | See the entry |
| [2341](bug-2341-a-missed-warning-never-ends.md) | A missed warning by former settings never gets its all clear | See the entry |
| [2342](bug-2342-a-lesser-message-supersedes-a-standing-flood.md) | An exercise or a mistyped stage supersedes a real flood that still stands | See the entry |
| [2343](bug-2343-a-slow-clock-dates-an-edit-before-the-absence.md) | A slow clock at the start lets an edit hide a missed flood | See the entry |
| [2344](bug-2344-an-edit-opens-with-a-level-from-before-the-absence.md) | A lowered stage is told by a level from before the relay's absence | See the entry |
| [2345](bug-2345-a-raised-stage-never-ends-on-a-new-datum.md) | A raised `notify_only` stage never ends after a change of datum | See the entry |
| [2348](bug-2348-an-old-disk-warns-by-a-mended-stage.md) | A relay with an old disk warns the agency by a stage that was mended since | See the entry |
| [2350](bug-2350-an-edit-at-the-upgrade-hides-a-missed-flood.md) | An edit at the upgrade hides a missed public flood | See the entry |
| [2351](bug-2351-a-past-crest-raises-a-standing-warning.md) | A crest from before an edit raises a standing public warning | See the entry |
| [2460](bug-2460-a-new-datum-ends-a-warning-of-a-raised-stage.md) | A new datum ends the warning of a raised stage | See the entry |
| [2461](bug-2461-a-past-crest-raises-an-equally-severe-stage.md) | A crest from before an edit raises an equally severe stage | See the entry |
| [2462](bug-2462-a-slow-clock-lowers-a-stage-in-the-past.md) | A slow clock lets the feed judge the past by a lowered stage | See the entry |
| [2463](bug-2463-an-edit-in-an-outage-tells-of-no-stage.md) | An edit in an outage of the witnesses tells of no stage | See the entry |
| [2520](bug-2520-an-exercises-crest-raises-a-real-warning.md) | An exercise's crest raised a real warning | See the entry |
| [2521](bug-2521-an-all-clear-by-an-old-reading.md) | A missed warning got its all clear by an old reading | See the entry |
| [2522](bug-2522-a-fast-clocks-warning-was-kept.md) | A warning by a fast clock was kept after the clock was put right | See the entry |
| [2581](bug-2581-tables-in-several-lists-move-a-stage-untold.md) | Tables that come in several lists move a stage, and each list says that they do not | See the entry |
| [2741](bug-2741-a-file-that-was-never-loaded-judges-an-absence.md) | A file that was never loaded judges a whole absence | See the entry |
| [2742](bug-2742-a-switched-directory-judges-the-past.md) | A switched directory of settings judges the past | See the entry |
| [2743](bug-2743-a-fast-clock-dates-an-edit-too-early.md) | A fast clock at the start dates an edit too early | See the entry |
| [2745](bug-2745-an-edit-lowers-a-warning-among-namesakes.md) | Any edit lowers a warning if two stages share a name | See the entry |
| [2747](bug-2747-a-file-that-is-moved-aside-counts-as-an-edit.md) | Settings that are moved aside for a restore count as an edit | See the entry |
| [2748](bug-2748-a-duty-stage-that-is-edited-at-the-upgrade.md) | A duty officer's stage that is edited at the upgrade judges the absence | See the entry |
