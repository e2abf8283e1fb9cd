# Bugs with damaged, full or stalled disks, and in backups

[The journal's front page](../../README.md) says how to read these entries.

| Bug | About | Now |
|--:|---|---|
| [12](bug-12-torn-commit.md) | A torn commit lost a lock together with its replacement | Fixed |
| [17](bug-17-relay-proof.md) | One flipped bit in `proof.json` makes a relay deny every reading | Fixed |
| [18](bug-18-foreign-data.md) | A data directory was tied to no charter and no member | Fixed |
| [41](bug-41-damaged-missed-mark.md) | A damaged `missed` mark stayed `unknown` | Fixed |
| [42](bug-42-full-disks.md) | One liar fills a relay's or a dam's disk | Fixed |
| [99](bug-99-page-before-pin.md) | A page was recorded a moment before its key was pinned | Fixed |
| [101](bug-101-lost-missed-proof.md) | A damaged proof of `missed` was never fetched again | Fixed |
| [103](bug-103-unreadable-pages.md) | A read error in a file of pages was never repaired | Fixed |
| [107](bug-107-a-flipped-digit.md) | One flipped digit in a mark kept a node from starting | Fixed |
| [119](bug-119-lost-format-mark.md) | A lost empty file kept a node from starting | Fixed |
| [121](bug-121-stalled-node.md) | A station or witness whose disk had stalled stayed healthy | Fixed |
| [123](bug-123-unwritable-mark.md) | An identity's directory that could not be written stopped the node | Fixed |
| [160](bug-160-damaged-first-epoch.md) | A flipped bit in the first epoch's file denied signed epochs | Fixed |
| [244](bug-244-bad-sector-crash-loop.md) | One bad sector stopped a node at every start | See the entry |
| [245](bug-245-partial-backup-was-sound.md) | A backup that lacked most of the history was called sound | See the entry |
| [248](bug-248-station-served-before-sync.md) | A power cut took a reading that a station had served | See the entry |
| [249](bug-249-one-reach-stopped-all.md) | One reach's disk stopped a witness's other reaches | See the entry |
| [251](bug-251-history-limit-broken.md) | `keep_history` neither bounded nor freed a station's disk | See the entry |
| [254](bug-254-restored-history-without-its-key.md) | A restored history could not be exported | See the entry |
| [255](bug-255-witness-done-without-history.md) | A witness without history looked done | See the entry |
| [256](bug-256-backup-dropped-charter-signature.md) | The authority's backup dropped each charter's signature | See the entry |
| [333](bug-333-a-stalled-log.md) | A stalled log froze alerts, dams, witnesses and stations | See the entry |
| [408](bug-408-restore-converted-the-data.md) | `backup restore` converted the data of a node on the old program | See the entry |
| [463](bug-463-old-proofs-held-up-new-readings.md) | The proofs of a long outage held up new readings, and each start | See the entry |
| [561](bug-561-hung-reads-stopped-a-witness.md) | A few reads that hung stopped all of a witness's reaches | See the entry |
| [597](bug-597-wrong-key-backed-up.md) | A wrong key was backed up as the authority | See the entry |
| [605](bug-605-backup-that-ends-early.md) | A backup that ended early was called sound | See the entry |
| [608](bug-608-another-basins-authority-passed.md) | `backup check --keys` passed another basin's authority | See the entry |
| [609](bug-609-restored-history-without-a-key.md) | A restored history had no key if the rosters differed | See the entry |
| [700](bug-700-restarted-reach-kept-its-index.md) | A reach that started again went by a directory that was gone | See the entry |
| [701](bug-701-404-for-an-unopened-reach.md) | A server said 404 of a reach that it could not open | See the entry |
| [702](bug-702-restore-passed-over-a-damaged-charter.md) | `backup restore` said "Restored" without a reach whose charter was damaged | See the entry |
| [703](bug-703-unopened-reach-was-never-tried-again.md) | A reach that could not be opened was never tried again, and one that hung kept all from starting | See the entry |
| [704](bug-704-one-reachs-write-ended-a-relay.md) | One reach's failed write ended a whole relay, or a witness that had left | See the entry |
| [705](bug-705-hung-disk-kept-a-node-from-stopping.md) | A hung disk kept a witness from stopping | See the entry |
| [780](bug-780-hung-read-held-up-other-reaches.md) | A read that hung on one reach's disk held up the others | See the entry |
| [783](bug-783-hung-reach-silenced-a-relay.md) | One reach's hung disk silenced a relay, or stopped its catching up | See the entry |
| [788](bug-788-hung-proof-stopped-every-stream.md) | A hung read of one proof stopped every stream of a witness | See the entry |
| [840](bug-840-sigterm-unheard-on-a-hung-first-thread.md) | A node ignored SIGTERM while its first thread hung on a disk | See the entry |
| [842](bug-842-deleted-report-file-stopped-all-syncs.md) | One report file that was deleted by hand stopped all later syncs | See the entry |
| [843](bug-843-failed-listing-lost-all-vouchers.md) | A failed listing was taken for having no vouchers | See the entry |
| [863](bug-863-backup-of-a-witness-that-fell-behind.md) | The backup of a witness that had fallen behind was called whole | See the entry |
| [864](bug-864-relay-stalled-without-its-pins.md) | A relay whose `pins/` had vanished stalled at the next roster | See the entry |
| [1080](bug-1080-a-read-error-deleted-every-copy-of-the-reports.md) | A read error deleted every copy of the kept reports | See the entry |
| [1081](bug-1081-a-failed-read-wiped-an-epochs-other-reports.md) | One failed read wiped an epoch's other reports | See the entry |
| [1082](bug-1082-a-read-error-erased-a-witnesss-mark.md) | A read error erased a witness's mark | See the entry |
| [1089](bug-1089-a-stray-file-aborted-a-witness.md) | A stray file aborted a witness | See the entry |
| [1090](bug-1090-a-receipt-covered-what-was-never-copied.md) | A receipt covered reports that were never copied | See the entry |
| [1091](bug-1091-unreadable-readings-proved-a-calm-river.md) | Unreadable readings proved that the river was calm | See the entry |
| [1094](bug-1094-a-read-error-wiped-the-saved-addresses.md) | A read error wiped the saved addresses | See the entry |
| [1095](bug-1095-a-relay-served-a-damaged-proof.md) | A relay served a damaged proof of the key | See the entry |
| [1205](bug-1205-power-cut-loses-reports.md) | One power cut loses the reports of signed readings | See the entry |
| [1402](bug-1402-a-failed-first-start-loses-the-rosters.md) | A failed first start after the upgrade passed for a loss of the rosters | See the entry |
| [1742](bug-1742-a-harmless-slow-disk-prolonged-a-blackout.md) | A harmless slow disk prolonged a blackout | See the entry |
| [1824](bug-1824-a-crowded-relay-lost-its-newest-reports.md) | A power cut at a crowded relay and its witnesses lost 16 epochs of reports | See the entry |
| [1826](bug-1826-receipts-for-an-unmounted-disk.md) | A relay signed for reports that had gone with a mounted disk | See the entry |
| [1830](bug-1830-zeros-passed-for-a-power-cut.md) | Zeros at the end of the log of marks passed for a power cut | See the entry |
| [1851](bug-1851-an-upgraded-station-takes-lost-rosters-for-none.md) | An upgraded station took lost rosters for none | See the entry |
| [1971](bug-1971-a-second-stall-left-a-witness-parked.md) | A second stall of the disk left a witness parked for good | See the entry |
| [2061](bug-2061-stopped-witnesses-lose-a-readings-reports.md) | Witnesses that stop together lose the reports of signed readings | See the entry |
| [2041](bug-2041-sound-witnesses-stay-parked-after-a-stall.md) | Witnesses with a harmless slow disk park for others' stalls, and stay parked | See the entry |
| [2161](bug-2161-a-hung-read-silenced-a-station.md) | A read that hung silenced a station, or a relay | See the entry |
| [2041](bug-2041-a-slow-disk-was-blamed-for-others-stalls.md) | Witnesses with a harmless slow disk parked for others' stalls, and stayed parked | See the entry |
