# Bugs in the operator's commands and monitoring

[The journal's front page](../../README.md) says how to read these entries.

| Bug | About | Now |
|--:|---|---|
| [47](bug-47-silenced-alerts.md) | A lying witness silences `BasinReachNotSigning` | Fixed |
| [54](bug-54-health.md) | An emptied node is healthy without its history, and a station that has left says `unknown` for good | Fixed |
| [56](bug-56-status-of-a-commissioned-reach.md) | `basin status DIR` failed on a commissioned reach | Fixed |
| [69](bug-69-no-upgrade.md) | There was no upgrade from the last release | Fixed |
| [86](bug-86-dead-ends.md) | Dead ends of the operator's commands | Fixed |
| [118](bug-118-up-and-leavers.md) | `up` failed for ever on a leaver whose identity was gone | Fixed |
| [120](bug-120-status-in-an-old-copy.md) | `status` in a host's directory was wrong after swaps | Fixed |
| [142](bug-142-a-newcomers-pack.md) | A newcomer's pack overwrote its host's flood stages, and had three other faults | Fixed |
| [144](bug-144-three-small-faults.md) | `status` at a site, `down` after Ctrl-C, and a relay that was given a name | Fixed |
| [145](bug-145-which-upgrade.md) | The documented upgrade from the release before stopped the reach | Fixed |
| [165](bug-165-a-host-with-two-names.md) | After a move's pack, `up` started only the moved member | Fixed |
| [166](bug-166-a-charter-that-cannot-be-read.md) | `status` at a site advised `basin init` when its charter could not be read | Fixed |
| [187](bug-187-asked-before-its-move.md) | `status` at a site called a witness dead until the date of its move | Fixed |
| [246](bug-246-init-replaced-files.md) | `basin init` replaced the operator's files | See the entry |
| [304](bug-304-sizes-taken-without-a-warning.md) | `init` took sizes at which liars delay or block epochs, without its warning | See the entry |
| [352](bug-352-fleet-page-guessed.md) | The fleet page showed states that it could not know | See the entry |
| [388](bug-388-a-forgotten-list-number.md) | A damaged list number counted as 0 | See the entry |
| [389](bug-389-enrol-handed-out-the-old-key.md) | `enrol` handed out the key of an earlier charter | See the entry |
| [390](bug-390-a-second-join-did-nothing.md) | A second `join` did nothing for a waiting station | See the entry |
| [391](bug-391-the-waiting-list-grew-too-long.md) | One address made the waiting list unreadable | See the entry |
| [397](bug-397-may-restart-counted-too-much.md) | `may-restart` counted witnesses that could not work together | See the entry |
| [398](bug-398-fleet-said-too-little.md) | `fleet` and an alert misjudged small things | See the entry |
| [399](bug-399-founders-left-on-the-old-wire-format.md) | Waiting founders never changed their wire format | See the entry |
| [400](bug-400-small-slips-of-join-and-set.md) | `join` and `set` let slips through | See the entry |
| [401](bug-401-status-and-check-returned-0.md) | `status` and `check` returned 0 for what does not work | See the entry |
| [404](bug-404-may-restart-in-a-steep-flood.md) | `may-restart` let a station go in a steep flood | See the entry |
| [406](bug-406-a-node-started-on-anothers-identity.md) | A witness started on another's identity | See the entry |
| [591](bug-591-lack-of-history-hidden.md) | Another warning hid that a witness lacks history | See the entry |
| [598](bug-598-down-left-processes.md) | `basin down` returned 0 and left processes running | See the entry |
| [599](bug-599-configure-over-the-old-program.md) | `dpkg --configure` recorded a version whose program did not run | See the entry |
| [600](bug-600-spoiler-shown-as-ok.md) | `fleet` showed a station that spoils signatures as `ok` | See the entry |
| [607](bug-607-newcomer-on-a-members-identity.md) | A waiting newcomer started on a member's identity | See the entry |
| [610](bug-610-all-who-ask-may-restart.md) | All who asked `may-restart` at once got a yes | See the entry |
| [611](bug-611-strangers-fill-the-waiting-list.md) | Strangers with many addresses pushed a site off the waiting list | See the entry |
| [612](bug-612-relay-without-alerts-unseen.md) | `fleet` said nothing of a relay that could raise no alert | See the entry |
| [613](bug-613-leaver-ignored-its-rate.md) | A leaver ignored `backfill_bytes_per_s` | See the entry |
| [614](bug-614-founders-of-the-last-release.md) | Waiting founders of the last release miss a change of wire format (open) | See the entry |
| [615](bug-615-restart-beside-a-slow-disk.md) | `may-restart` said yes beside a witness with a slow disk | See the entry |
| [616](bug-616-small-slips-of-the-tools.md) | Small slips of `plan`, `send`, `check` and `fleet` | See the entry |
| [721](bug-721-fleet-hid-the-way-out.md) | `fleet` did not name `basin vouch` | See the entry |
| [785](bug-785-slow-disk-passed-after-a-start.md) | A witness's slow disk passed for quick just after its start | See the entry |
| [786](bug-786-tools-passed-over-a-broken-relay.md) | The tools passed over a relay that was off or broken | See the entry |
| [787](bug-787-may-restart-beside-the-last-release.md) | `may-restart` never said yes beside witnesses of the last release | See the entry |
| [862](bug-862-planned-newcomer-on-a-members-identity.md) | A newcomer that had not applied started on a member's identity | See the entry |
| [1040](bug-1040-closed-reach-splits-the-wire-change.md) | A closed reach split the next change of wire format | See the entry |
| [1042](bug-1042-backups-fail-after-a-closing.md) | A witness that joined after a closing could make no sound backup | See the entry |
| [1044](bug-1044-status-calls-a-closed-reach-stopped.md) | `status URL` called a closed reach stopped, and `export` ran past its end | See the entry |
| [1050](bug-1050-fleet-advises-a-rebuild-after-a-restart.md) | `fleet` advised a rebuild just after a witness restarted | See the entry |
| [1051](bug-1051-wrong-words-around-a-resize-or-closing.md) | Wrong words around a resize or a closing | See the entry |
| [1052](bug-1052-ready-nodes-exit-at-the-wire-change.md) | Nodes said that they were ready for a wire format, and then exited | See the entry |
| [1083](bug-1083-a-read-error-changed-the-wire-format.md) | A read error changed a node's wire format for good | See the entry |
| [1134](bug-1134-an-old-complaint-of-a-witness.md) | `fleet` quoted "cannot reach" for minutes after the witnesses were back | See the entry |
| [1164](bug-1164-a-daemon-aborted-when-no-thread-could-start.md) | A daemon aborted when no thread could start | See the entry |
| [1264](bug-1264-founders-never-ask-their-own-witnesses.md) | A reach on new witnesses is never founded | See the entry |
| [1265](bug-1265-witness-awaits-reaches-without-its-seat.md) | A new witness is unhealthy for good, for the reaches in which it has no seat | See the entry |
| [1360](bug-1360-stations-that-are-out-may-not-restart.md) | A release that had put 12 to 14 stations out could not be rolled back | See the entry |
| [1361](bug-1361-rollback-goes-back-to-the-bad-release.md) | A rollback went back to the bad release | See the entry |
| [1362](bug-1362-stop-of-a-rollout-is-ignored.md) | Stations ignored the stop of a rollout after the authority's clock had gone back | See the entry |
| [1363](bug-1363-fleet-counts-a-relay-without-stages.md) | `fleet --check` passed while no relay could warn | See the entry |
| [1364](bug-1364-no-page-when-no-relay-can-warn.md) | Nobody was paged when every relay was dead | See the entry |
| [1365](bug-1365-no-page-for-a-cut-link.md) | Nobody was paged for a cut link between two of five witnesses | See the entry |
| [1366](bug-1366-charter-with-too-few-witnesses.md) | A new reach could be chartered with too few witnesses | See the entry |
| [1405](bug-1405-an-old-backup-is-trusted-without-rosters.md) | A backup of the last release was trusted without its rosters | See the entry |
| [1406](bug-1406-a-backup-lacks-the-historys-rosters.md) | A backup lacked the rosters beside the history | See the entry |
| [1465](bug-1465-a-closing-after-the-package.md) | A closing after the new package passed the upgrade's guard | See the entry |
| [1620](bug-1620-an-old-backup-after-a-start.md) | An old backup is trusted without rosters if the witness has started once | See the entry |
| [1690](bug-1690-late-reports-that-were-away.md) | A receipt deleted late reports that were away while the relay read the log | See the entry |
| [1710](bug-1710-fleet-counts-no-relay-for-a-reach-without-stages.md) | `fleet --check` failed for a reach without stages while one relay was dead | See the entry |
| [1881](bug-1881-a-backup-during-a-change-of-datum.md) | A backup that is made while the datum changes gives new levels the old datum | See the entry |
| [1882](bug-1882-an-old-backup-that-is-cut-short.md) | An old backup that is restored in part is trusted without rosters | See the entry |
| [1740](bug-1740-may-restart-never-said-yes-in-an-overload.md) | `may-restart` never said yes in an overload | See the entry |
| [1743](bug-1743-a-short-blackout-stopped-the-turns.md) | A short blackout stopped the turns | See the entry |
| [1761](bug-1761-a-witness-restarts-in-a-parked-reach.md) | A witness that restarted in a parked reach gave false advice, and forgot a flood | See the entry |
| [1855](bug-1855-fleet-passes-beside-a-silent-relay-with-the-stages.md) | `fleet --check` passed while the only relay with a reach's stages was silent | See the entry |
| [1972](bug-1972-stuck-reaches-turns-took-seats.md) | The turns of stuck reaches took seats from reaches that sign | See the entry |
| [1973](bug-1973-reaches-without-a-thread-were-not-parked.md) | Reaches without a thread were not parked | See the entry |
| [1984](bug-1984-a-restores-doubt-outlasts-the-catching-up.md) | A restore that fails before its first reading leaves its doubt on a sound witness | See the entry |
| [2100](bug-2100-no-update-after-a-missed-change-of-format.md) | A station that has missed a change of wire format never updates itself | See the entry |
| [2101](bug-2101-a-restored-desk-passes-a-backup-without-a-closed-reach.md) | A restored desk passes a backup that lacks a closed reach | See the entry |
| [2102](bug-2102-no-new-enrolment-beside-a-closed-reach.md) | A leaked enrolment file cannot be replaced beside a closed reach | See the entry |
| [2103](bug-2103-a-cut-restore-hides-a-closed-reach.md) | After a restore that is cut short, a witness hides a closed reach until its next start | See the entry |
| [2104](bug-2104-check-passes-a-file-that-the-service-cannot-read.md) | `basin check` passes a file that the service cannot read | See the entry |
| [2141](bug-2141-false-claims-hold-up-restarts.md) | A stranger or one witness could hold up every restart | See the entry |
| [2142](bug-2142-one-release-stops-a-reach.md) | One release could stop a reach | See the entry |
| [2143](bug-2143-a-trial-converts-the-data.md) | A trial converted the station's data | See the entry |
| [2144](bug-2144-a-release-without-the-architecture.md) | A station of another architecture was passed over in silence | See the entry |
| [2145](bug-2145-a-slow-gauge-fails-a-trial.md) | A station with a slow gauge rejected a sound release | See the entry |
| [2146](bug-2146-a-station-without-shares-is-ok.md) | `fleet` counted a station that gives no signature shares | See the entry |
| [2147](bug-2147-a-backup-without-rosters-is-sound.md) | `backup check` called a backup without rosters sound | See the entry |
| [2148](bug-2148-settings-for-an-overload-are-dropped.md) | A swap or a restore dropped the settings for an overload | See the entry |
| [2149](bug-2149-status-advises-a-rebuild-after-a-restart.md) | `status` advised a rebuild just after a witness restarted | See the entry |
| [2150](bug-2150-mismatches-with-outside-specifications.md) | Small mismatches with outside specifications | See the entry |
| [2160](bug-2160-a-restart-beside-parked-reaches.md) | A restart beside parked reaches failed `/healthz`, and went unnoticed | See the entry |
| [2163](bug-2163-a-role-aborted-under-its-limits.md) | A relay or witness aborted under a low limit, and did not say why | See the entry |
| [2151](bug-2151-a-trial-on-a-copy-lost-its-record.md) | A trial on a copy lost the record of an outage | See the entry |
| [2152](bug-2152-a-dark-reach-held-up-a-change-of-format.md) | One dark reach held up a change of wire format | See the entry |
| [2380](bug-2380-the-day-of-proving-a-release.md) | Bugs 2380 to 2382: a station miscounted who had proved a release | See the entry |
| [2643](bug-2643-three-needless-refusals.md) | Bugs 2643 to 2645: three refusals that stop a runbook | See the entry |
| [2604](bug-2604-fleet-shows-no-share-for-a-minute.md) | `fleet` shows `no-share` for a minute after the share has come | See the entry |
| [2566](bug-2566-a-step-of-the-clock-proves-a-release.md) | A step of the clock shortened the day of proving a release | See the entry |
| [2700](bug-2700-an-update-goes-back-over-a-change-of-format.md) | An update went back over a change of wire format | See the entry |
| [2701](bug-2701-a-failed-look-skips-the-margin.md) | A failed look at the reach skipped the updater's margin | See the entry |
| [2765](bug-2765-closed-reaches-delay-a-recovery.md) | Each closed reach delays a recovery by seconds for each lost witness | See the entry |
