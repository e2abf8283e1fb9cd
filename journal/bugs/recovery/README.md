# Bugs after lost disks, restores and recoveries

[The journal's front page](../../README.md) says how to read these entries.

| Bug | About | Now |
|--:|---|---|
| [4](bug-04-forgetful-witnesses.md) | Witnesses on old or empty disks denied saved readings | Fixed |
| [11](bug-11-liars-and-lost-disks.md) | Liars beside a witness that has lost its disk | [Fixed](../../disks/a-witness-that-has-forgotten-abstains.md) |
| [15](bug-15-old-disks.md) | A node on an old disk serves a stale `latest` and roster | [Fixed](../../relays/asking-about-the-present.md) |
| [61](bug-61-lost-disks.md) | The disks of 15 stations and two witnesses | [Fixed](../../keys/rebuilding-a-reach.md) by five witnesses and rebuilding; the rest is a [limit](../../../docs/known-issues.md) |
| [65](bug-65-forked-log.md) | Lost disks forked the log, and stations kept a useless share | [Fixed](../../disks/every-start-may-be-a-restore.md); the rest is a [limit](../../../docs/known-issues.md) |
| [66](bug-66-newcomers-vouch.md) | Stations that knew nothing of an epoch vouched for it | [Fixed](../../disks/a-witness-that-has-forgotten-abstains.md); the rest is a [limit](../../../docs/known-issues.md) |
| [114](bug-114-history-left-behind.md) | Swaps of witnesses lost saved readings | Fixed |
| [124](bug-124-lost-lock-beside-the-dead.md) | An emptied witness beside a dead one leaves epochs `unknown` | [Fixed](../../disks/a-witness-that-has-forgotten-abstains.md); the rest is a [limit](../../../docs/known-issues.md) |
| [127](bug-127-damaged-lock.md) | A witness whose lock was damaged took its disk for a sound one | Fixed |
| [129](bug-129-readings-that-turn-up.md) | A reading of an undecided epoch left with its witness | Fixed |
| [247](bug-247-a-second-store.md) | Emptied data directories lost the key, and the spare copies failed in silence | See the entry |
| [250](bug-250-history-claimed-unread.md) | A witness vouched for history that it had lost | See the entry |
| [291](bug-291-proposals-under-a-page-taken-back.md) | A page that a recovery took back allowed a second reading | See the entry |
| [301](bug-301-reinstalled-without-the-pin.md) | A witness that was reinstalled without its pinned key voted as a founder. The guess [went](../../disks/every-start-may-be-a-restore.md) | See the entry |
| [302](bug-302-forged-branch-in-evidence.md) | A forged branch could win a recovery's evidence | See the entry |
| [393](bug-393-a-recovery-started-or-moved-witnesses.md) | A recovery moved a witness too soon, and had lost ones started | See the entry |
| [465](bug-465-pages-waited-behind-an-outage.md) | After a recovery from a long outage, pages waited for a search through it | See the entry |
| [531](bug-531-dropped-roster-confirmed.md) | A server that had missed a recovery served a dropped roster | See the entry |
| [532](bug-532-reinstalled-witness-passed-for-new.md) | A reinstalled witness passed for a newcomer. The guess [went](../../disks/every-start-may-be-a-restore.md) | See the entry |
| [534](bug-534-restored-nodes-looked-restarted.md) | Nodes that were restored from backups denied a reading, or forked the log. The guess [went](../../disks/every-start-may-be-a-restore.md) | See the entry |
| [566](bug-566-crash-as-a-recovery-took-hold.md) | A crash as a recovery took hold left a witness abstaining | See the entry |
| [596](bug-596-late-founding-witnesses.md) | Two founding witnesses that came late never voted. The guess [went](../../disks/every-start-may-be-a-restore.md) | See the entry |
| [635](bug-635-old-latest-after-a-rollback.md) | Witnesses that were rolled back together gave an old `latest` | See the entry |
| [720](bug-720-copied-files-left-epochs-unknown.md) | The fix of bug 534 left epochs `unknown` after a move. The guess [went](../../disks/every-start-may-be-a-restore.md) | See the entry |
| [724](bug-724-newcomers-restarted-in-a-recovery.md) | A new witness that restarted during a recovery left the reach stopped | See the entry |
| [725](bug-725-newcomers-without-a-pin.md) | A recovery's newcomers without the pinned key called themselves reinstalled | See the entry |
| [728](bug-728-restart-hid-a-restore.md) | One restart hid a restore from a witness. The guess [went](../../disks/every-start-may-be-a-restore.md) | See the entry |
| [782](bug-782-unhealthy-after-a-recovery.md) | After a recovery, new and restarted servers were unhealthy until the next page | See the entry |
| [810](bug-810-recovery-signed-a-second-page.md) | A recovery signed a second page, though stations showed the first | See the entry |
| [811](bug-811-recovery-by-former-witnesses.md) | Former witnesses' keys made a recovery that undid their removal | See the entry |
| [1011](bug-1011-stations-and-witnesses-lost-together.md) | A reach that lost 15 stations and two witnesses lost its key | See the entry |
| [1045](bug-1045-closed-reach-blocks-recover.md) | A closed reach blocked `basin recover` for the open ones | See the entry |
| [1263](bug-1263-unfounded-reach-blocks-a-recovery.md) | A reach that awaits its founding blocks the recovery of all others | See the entry |
| [1828](bug-1828-a-station-vouched-for-a-damaged-reading.md) | A station said that it remembered an epoch whose reading was damaged | See the entry |
| [1832](bug-1832-an-old-disk-drops-the-record.md) | A station that is put back drops the rest of its record (partly open) | See the entry |
| [2600](bug-2600-witnesses-confirm-a-record-that-they-drop.md) | Witnesses confirm a record that they drop | See the entry |
| [2602](bug-2602-old-spans-fill-a-stations-mark.md) | After eight outages, a station that is put back drops its record again (open) | See the entry |
| [2720](bug-2720-liars-renew-a-removals-wait.md) | Liars can renew a removal's wait for copying for ever (open) | See the entry |
| [2763](bug-2763-a-record-between-two-stretches-is-dropped.md) | Witnesses confirm and drop a record that lies between two stretches | See the entry |
| [2764](bug-2764-long-outages-and-a-flapping-link-fill-the-mark.md) | Four long outages and a flapping link still push a record out of the mark (open) | See the entry |
