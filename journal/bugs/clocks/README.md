# Bugs with wrong clocks

[The journal's front page](../../README.md) says how to read these entries.

| Bug | About | Now |
|--:|---|---|
| [5](bug-05-early-signatures.md) | Signatures for a time that had not come | A [limit](../../../docs/known-issues.md) |
| [35](bug-35-authority-clock.md) | A clock that was ahead on the authority's machine froze the roster | Fixed, but for what is left of 36 |
| [36](bug-36-fast-witnesses.md) | Witnesses whose clocks ran ahead together | [Fixed](../../disks/jumped-clocks.md); the rest is a [limit](../../../docs/known-issues.md) |
| [40](bug-40-streams-from-the-future.md) | A clock that ran ahead silenced streams | [Fixed](../../relays/asking-about-the-present.md) |
| [75](bug-75-frozen-latest.md) | A relay's clock that was ahead froze `latest` in the cache | Fixed |
| [94](bug-94-held-stations.md) | Liars chose when a station learned the time | Fixed |
| [138](bug-138-tools-with-a-slow-clock.md) | `watch` froze, and `status` called a dead reach `signing`, with a clock that was behind | Fixed |
| [156](bug-156-greeting-cut-short.md) | A slow clock cut the greeting short, and a signed epoch was called `missed` | Fixed |
| [157](bug-157-loss-dated-too-early.md) | A slow clock dated a lost disk too early | Fixed |
| [158](bug-158-second-vote-by-a-slow-clock.md) | Witnesses whose clocks had gone back settled an epoch a second time | Fixed |
| [159](bug-159-loss-dated-too-late.md) | A fast clock had a witness count as emptied for a year | Fixed |
| [176](bug-176-lock-of-a-future-round.md) | A lock from a moment of fast clocks stops the log | [Fixed](../../disks/jumped-clocks.md) |
| [178](bug-178-records-dated-ahead.md) | A record that was dated ahead put off the daily sharing, a plan's failure and every plea | Fixed |
| [179](bug-179-every-restart-a-loss.md) | After a lost lock on the future, each restart counted as a lost disk | Fixed |
| [330](bug-330-a-lie-ended-a-round-early.md) | A lie about the present turned a 404 into a 503 | See the entry |
| [331](bug-331-streams-followed-two-fast-clocks.md) | Streams ran into the future beside two fast clocks | See the entry |
| [332](bug-332-latest-cached-by-a-slow-clock.md) | A slow wall clock let caches keep `latest` too long | See the entry |
| [637](bug-637-three-fast-clocks.md) | Streams ran into the future beside three fast clocks | See the entry |
| [723](bug-723-two-fast-clocks-and-a-death.md) | An epoch stayed `unknown` beside two fast clocks and a witness that had just died | See the entry |
| [1162](bug-1162-slow-radios-left-a-blackout-unknown.md) | Slow radios left a blackout `unknown` | See the entry |
| [1163](bug-1163-a-glitch-ended-the-record.md) | A glitch of the clock ended a cut-off station's record | See the entry |
| [1201](bug-1201-slow-clock-erases-a-record.md) | A station on a slow clock erases its record of an outage | See the entry |
| [1202](bug-1202-new-levels-for-past-epochs.md) | Stations on slow clocks report today's level for past epochs | See the entry |
| [1203](bug-1203-jumped-witnesses-drop-a-record.md) | Witnesses whose clocks have jumped answer for reports that they drop | See the entry |
| [1204](bug-1204-jump-during-a-closing.md) | A jump of clocks during a closing destroys the key too soon | See the entry |
| [1443](bug-1443-a-slow-station-in-touch-keeps-no-crest.md) | A slow station that is in touch keeps no crest | See the entry |
| [1823](bug-1823-a-slow-clock-misdated-the-record.md) | A slow clock misdated a cut-off station's record | See the entry |
| [1920](bug-1920-a-jump-of-the-clock-destroys-a-last-record.md) | A clock that jumps ahead destroys a station's last record | See the entry |
| [1921](bug-1921-a-slow-clock-misdates-a-last-record.md) | A slow clock misdates a station's last record | See the entry |
| [2060](bug-2060-a-fast-clock-spoils-a-record.md) | A fast clock loses or misdates a cut-off station's record | See the entry |
| [2180](bug-2180-a-reset-clock-saves-no-record.md) | A station whose clock starts before its last report keeps no record | See the entry |
| [2362](bug-2362-a-clock-that-is-set-right-merges-minutes.md) | A clock that is set right in an outage costs crests | See the entry |
| [2601](bug-2601-a-reboot-on-a-slow-clock-merges-minutes.md) | A reboot on a slow clock costs a crest of the outage | See the entry |
| [2563](bug-2563-a-slow-clock-outlasts-the-seat.md) | Bugs 2563 and 2564: a station without a seat did not give its record | See the entry |
| [2565](bug-2565-a-restart-loses-undated-levels.md) | A restart of the program lost the levels that only the boot clock can date | See the entry |
| [2760](bug-2760-fast-witnesses-misdate-a-closed-reachs-record.md) | Witnesses whose clocks jump ahead misdate or destroy a closed reach's last record (open) | See the entry |
| [2761](bug-2761-a-slow-leaver-reports-an-epoch-twice.md) | A leaver on a slow clock signs two reports for one epoch (open) | See the entry |
