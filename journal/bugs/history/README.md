# Bugs in exports, kept reports and clients

[The journal's front page](../../README.md) says how to read these entries.

| Bug | About | Now |
|--:|---|---|
| [22](bug-22-doctored-input.md) | `audit`, `export`, `verify` and `status` accept doctored input | Fixed |
| [45](bug-45-export-and-watch.md) | `export` writes gigabytes for a lying server, and `watch` stays with a cut-off relay | Fixed |
| [82](bug-82-export-behind.md) | `export` from a relay that was behind returned 0 without most of the history | Fixed |
| [88](bug-88-export-after-an-outage.md) | After a long power cut, `export` said that the history had holes | Fixed |
| [111](bug-111-ambiguous-json.md) | `verify` and `audit` passed JSON that other programs read otherwise | Fixed |
| [112](bug-112-watch-fed-old-readings.md) | A lying relay could feed `watch` old readings for ever | Fixed |
| [137](bug-137-export-cut-short.md) | `export` returned 0 without most of the history | Fixed |
| [180](bug-180-watch-and-an-early-missed.md) | A relay that wrote each epoch off at its tick blinded `watch` | Fixed |
| [240](bug-240-flood-reports-deleted.md) | A calibration deleted the reports of earlier floods | See the entry |
| [241](bug-241-reports-not-copied.md) | A relay did not copy reports that its peer had | See the entry |
| [242](bug-242-old-vouchers-lost.md) | A relay served reports with a false voucher, or none | See the entry |
| [243](bug-243-served-reports-lost.md) | A stop lost reports that had been served | See the entry |
| [252](bug-252-more-flood-reports-deleted.md) | Three more ways to lose a flood's reports | See the entry |
| [253](bug-253-reports-missing-in-silence.md) | Reports were missing, and nothing said so | See the entry |
| [341](bug-341-lacking-epochs-as-no-reading.md) | Stepped history and EDR showed no reading where the relay only lacked one | See the entry |
| [342](bug-342-python-stream-lost-readings.md) | The Python client's stream dropped, withheld or replayed readings | See the entry |
| [343](bug-343-python-one-bad-source.md) | One bad source hung or crashed the Python client | See the entry |
| [346](bug-346-verify-passed-forgeries.md) | `verify` passed forged rows, and failed genuine files | See the entry |
| [350](bug-350-watch-hung-on-one-relay.md) | One lying relay hung `basin watch` | See the entry |
| [636](bug-636-reports-without-a-voucher.md) | A starting relay gave reports without their voucher | See the entry |
| [639](bug-639-unknown-rows-in-a-stepped-history.md) | A stepped history had rows that were no readings | See the entry |
| [640](bug-640-reports-lost-without-relays.md) | Reports were lost if every relay was away for two minutes | See the entry |
| [643](bug-643-python-client-believed-missed.md) | A lying source could hide readings from the Python client | See the entry |
| [644](bug-644-python-stream-took-an-order-for-a-recovery.md) | The Python stream skipped readings after any order | See the entry |
| [645](bug-645-verify-refused-genuine-files.md) | `verify` refused genuine files, and passed a false datum | See the entry |
| [646](bug-646-lacking-read-as-missed.md) | Three clients said "no reading" of an epoch that was only lacking | See the entry |
| [752](bug-752-stream-waited-for-a-first-page.md) | A Python stream from the start waited for the first page (partly open) | See the entry |
| [756](bug-756-reports-took-one-relays-verdict.md) | `basin reports` listed a signed epoch as `missed` or `unknown` | See the entry |
| [757](bug-757-reports-lost-after-a-day.md) | Reports were lost if every relay was away for over a day. The deletion by age [went](../../relays/receipts-for-reports.md) | See the entry |
| [760](bug-760-one-witness-thinned-reports.md) | One witness could thin a paused or emptied relay's reports | See the entry |
| [880](bug-880-stepped-history-left-out-a-flood.md) | Python's stepped history left out a flood | See the entry |
| [881](bug-881-verify-passed-forged-cells.md) | `verify` passed forged cells, and refused genuine files | See the entry |
| [884](bug-884-audit-part-refused-the-open-page.md) | `audit --part` failed an export of the last minutes | See the entry |
| [885](bug-885-failure-taken-for-no-page.md) | Python's stream took a failed request for "no page" | See the entry |
| [1049](bug-1049-away-for-a-closing.md) | A node that missed a closing never got the last readings | See the entry |
| [1093](bug-1093-what-only-a-relay-held-never-came-back.md) | What only a relay still held never came back | See the entry |
| [1133](bug-1133-a-step-passed-over-a-kept-crest.md) | `basin reports --step` said that a kept crest did not exist | See the entry |
| [1200](bug-1200-closing-destroys-a-record.md) | A closing destroys a station's record of an outage | See the entry |
| [1233](bug-1233-an-old-voucher-hid-newcomers-reports.md) | One relay hid most stations from `basin reports` | See the entry |
| [1234](bug-1234-a-source-used-up-pythons-sockets.md) | One source used up the Python client's sockets and threads | See the entry |
| [1235](bug-1235-a-source-made-up-a-datum.md) | One source failed every Python history that reaches the present | See the entry |
| [1236](bug-1236-verify-holds-every-page.md) | `basin verify --pages` needed 440 MB for a year's pages | See the entry |
| [1260](bug-1260-old-relay-never-learns-of-a-new-one.md) | An old relay never learns of a new one, and old reports are lost | See the entry |
| [1266](bug-1266-reports-pile-up-beside-a-relay-of-other-reaches.md) | Reports pile up for good beside a relay that serves only some reaches | See the entry |
| [1335](bug-1335-a-stream-skipped-its-first-outage.md) | Python's stream skipped an outage before its first reading | See the entry |
| [1337](bug-1337-four-faults-of-the-python-client.md) | Four faults of the Python client's history and stream | See the entry |
| [1338](bug-1338-a-dead-name-server-and-the-python-client.md) | A dead name server hides every source from the Python client | See the entry |
| [1400](bug-1400-absent-reports-earn-a-receipt.md) | Reports that were away for a while earned a receipt | See the entry |
| [1401](bug-1401-leavers-refuse-after-the-upgrade.md) | After the upgrade, a node that had left refused its history | See the entry |
| [1404](bug-1404-damaged-rosters-pass-for-none.md) | At the upgrade, a relay took damaged rosters for none | See the entry |
| [1408](bug-1408-an-unreadable-file-holds-up-later-reports.md) | One unreadable file held up all of a relay's later reports | See the entry |
| [1442](bug-1442-a-failed-source-makes-up-a-datum.md) | A source that fails can still make up a datum | See the entry |
| [1601](bug-1601-no-history-from-a-relay-after-a-long-outage.md) | History did not come back from a relay after a long outage | See the entry |
| [1603](bug-1603-successor-never-copies-from-the-only-relay.md) | A new relay never copied the reports of the one that it replaced | See the entry |
| [1701](bug-1701-a-half-copied-file-passes-the-runbooks-check.md) | A half-copied file of reports passed the check before a relay's removal | See the entry |
| [1880](bug-1880-a-successor-deletes-a-young-flood.md) | A relay's successor deletes a flood's reports that passed the runbook's check | See the entry |
| [1780](bug-1780-backlog-crowds-out-readings.md) | An outage's backlog crowded out new readings | See the entry |
| [1781](bug-1781-dark-reach-costs-more-each-day.md) | A dark reach cost more each day | See the entry |
| [1782](bug-1782-searches-grow-without-a-quorum.md) | Without a quorum of witnesses, the searches grew | See the entry |
| [1784](bug-1784-first-reading-after-months.md) | After months, the first reading waits for the whole outage to be closed (open) | See the entry |
| [1820](bug-1820-reports-left-with-their-witness.md) | Reports left with the last witness that held them | See the entry |
| [1821](bug-1821-a-swapped-out-station-destroyed-its-record.md) | A station that was swapped out in an outage destroyed its record | See the entry |
| [1822](bug-1822-long-outages-lost-their-start.md) | An outage of months lost its oldest reports | See the entry |
| [1825](bug-1825-a-gap-was-filled-without-its-reports.md) | A relay served a reading from a gap long before it had the reports | See the entry |
| [1827](bug-1827-an-old-relay-did-not-know-a-new-one.md) | An old relay could not get reports back from a new one | See the entry |
| [1833](bug-1833-reports-of-a-roster-without-a-voucher.md) | The reports of a roster that never got a voucher have no proof | See the entry |
| [1925](bug-1925-a-closed-reach-takes-no-leavers-record.md) | The witnesses of a closed reach take no record from a leaver | See the entry |
| [1941](bug-1941-an-outage-parks-reaches.md) | After a day's outage, witnesses with room parked reaches (partly mended) | See the entry |
| [1974](bug-1974-a-parked-stations-crest-waited.md) | A parked station's crest waited five minutes | See the entry |
| [2067](bug-2067-a-relay-asks-its-peer-only-once.md) | A relay does not get reports that its peer regains | See the entry |
| [2084](bug-2084-the-python-client-does-not-wait-for-the-cache.md) | The Python client's seventh download in a row fails at the shipped cache | See the entry |
| [2095](bug-2095-verify-refuses-a-dams-messages-of-quality-6.md) | `verify` refuses a dam's own MQTT messages once one has quality 6 | See the entry |
| [2181](bug-2181-a-leaver-gives-its-record-up-after-a-day.md) | A station that has left gives its record up after a day | See the entry |
| [2182](bug-2182-an-order-holds-a-python-stream.md) | An order holds a Python stream until the next page | See the entry |
| [2220](bug-2220-verify-refuses-the-list-of-latest-readings.md) | `verify` refuses the answer of `/v1/latest` | See the entry |
| [2221](bug-2221-audit-refuses-a-byte-order-mark.md) | `audit` refuses a file with a byte order mark | See the entry |
| [2349](bug-2349-a-relay-never-gets-what-its-paused-peer-regains.md) | A relay does not get the reports that its peer regains without a restart | See the entry |
| [2560](bug-2560-offline-orders-drop-a-closed-reach.md) | Bugs 2560 to 2562: other ways past the check of a closed reach's witnesses | See the entry |
| [2627](bug-2627-a-long-line-takes-gigabytes.md) | A file of a few long lines makes `audit` take gigabytes | See the entry |
| [2628](bug-2628-an-export-chokes-its-own-link.md) | An export chokes its own narrow link | See the entry |
| [2630](bug-2630-joined-exports-are-called-forged.md) | `audit` calls two true exports that are joined forged | See the entry |
| [2762](bug-2762-a-stale-relay-frees-a-closed-reachs-witness.md) | A relay that lacks a closed reach's end frees its last witness | See the entry |
| [2781](bug-2781-exports-cannot-be-joined-across-the-first-datum.md) | Exports cannot be joined across a reach's first datum | See the entry |
| [2822](bug-2822-an-undecided-last-epoch-keeps-a-dead-witness.md) | A closed reach's undecided last epoch keeps a dead witness | See the entry |
