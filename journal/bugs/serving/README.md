# Bugs in the HTTP API and the cache

[The journal's front page](../../README.md) says how to read these entries.

| Bug | About | Now |
|--:|---|---|
| [14](bug-14-denied-history.md) | Caches keep `[]` or `unknown` for a year, and a server without the key says 404 | Fixed |
| [16](bug-16-open-epochs.md) | An honest station answers 404 for a reading that a client holds | [Fixed](../../relays/asking-about-the-present.md) |
| [39](bug-39-replays.md) | Resumed streams take the readings from the dams | Fixed |
| [56](bug-56-plain-refusals.md) | Three routes refuse in plain text | Fixed |
| [76](bug-76-requests-with-bodies.md) | A request with a body made the cache shun both relays | Fixed |
| [79](bug-79-cut-off-relay.md) | A relay that was cut off hid a flood from the cache | Fixed |
| [83](bug-83-older-latest.md) | A relay that had just started gave an old `latest` | Fixed |
| [108](bug-108-frozen-cache.md) | One stranger froze the alert feed in the shipped cache | Fixed |
| [109](bug-109-stalled-disk.md) | A relay whose disk had stalled stayed healthy, and hid a flood | Fixed |
| [113](bug-113-cache-picks-the-worse-relay.md) | One reach that was behind at both relays sent clients to the worse relay | Fixed |
| [117](bug-117-one-wanted-epoch.md) | A metered station fetched for one client at a time | Fixed |
| [125](bug-125-streams-stay-behind.md) | Behind the cache, streams and `epochs` stayed with a relay that was cut off | Fixed |
| [134](bug-134-long-address.md) | One long address made the cache shun both relays, and a fragment got past it | Fixed |
| [141](bug-141-latest-trails.md) | A relay's `latest` trailed a reading that was signed late | Fixed |
| [184](bug-184-cache-goes-back.md) | Once no relay was current, the cache went back to the staler one | [Fixed](../../relays/alerts-expire.md) |
| [185](bug-185-streams-stay-with-a-paused-relay.md) | Behind the cache, a dam and `watch` never got past a relay that was paused | Fixed |
| [186](bug-186-download-from-a-cut-off-relay.md) | The cache took the CSV download from a relay that was cut off | Fixed |
| [334](bug-334-cache-hid-an-unopened-reach.md) | The cache hid the flood of a reach that the first relay could not open | See the entry |
| [335](bug-335-cache-stored-nothing.md) | The cache stored nothing while it passed over a relay | See the entry |
| [336](bug-336-cache-preferred-a-refusal.md) | The cache preferred a relay that had not caught up | See the entry |
| [345](bug-345-wrong-pin-hid-a-flood.md) | A wrong pinned key hid a flood behind the cache | See the entry |
| [349](bug-349-crowds-within-the-limits.md) | Crowds within the limits killed a relay, or shut its routes | See the entry |
| [634](bug-634-caught-up-by-one-witness.md) | A relay took one witness's word that it had caught up | See the entry |
| [638](bug-638-roster-refused-beside-a-quorum.md) | `roster` was refused though a quorum answered | See the entry |
| [641](bug-641-no-stream-for-a-dam.md) | A dam got no stream once the public had taken them all | See the entry |
| [642](bug-642-cache-kept-to-a-crowded-relay.md) | The cache passed on a crowded relay's 503 | See the entry |
| [882](bug-882-hydrograph-without-the-flood.md) | The cache gave a hydrograph and a download without the flood | See the entry |
| [1043](bug-1043-old-proof-of-the-key.md) | New relays called their peers forgers, and could never get a closed reach | See the entry |
| [1047](bug-1047-closed-without-stations-never-caught-up.md) | A reach that closed without its stations kept every relay unhealthy | See the entry |
| [1048](bug-1048-position-picks-a-closed-reach.md) | EDR answered a position with a closed reach | See the entry |
| [1084](bug-1084-two-liars-took-every-relay-down.md) | Two liars took every relay down | See the entry |
| [1085](bug-1085-a-history-without-its-rosters-had-no-datum.md) | A history without its rosters was served without its datum | See the entry |
| [1086](bug-1086-a-witness-fetched-readings-before-their-datum.md) | A witness fetched readings from a station before their datum | See the entry |
| [1087](bug-1087-a-restarted-witness-withheld-a-crest.md) | A restarted witness withheld a crest | See the entry |
| [1088](bug-1088-an-impostor-got-its-key-pinned.md) | An impostor got its key pinned for receipts | See the entry |
| [1092](bug-1092-a-lying-witness-stalled-the-copying-of-spares.md) | A lying witness stalled the copying of spare reports | See the entry |
| [1165](bug-1165-a-wide-flood-went-unwarned.md) | A wide flood went unwarned, and parked a dam's reach | See the entry |
| [1239](bug-1239-the-cache-denied-reports.md) | The cache denied reports that its second relay had | See the entry |
| [1331](bug-1331-a-hanging-name-stalled-a-relay.md) | One witness's hanging name stalled a relay | See the entry |
| [1403](bug-1403-position-goes-round-the-gate.md) | A question by position went round the gate of the datum | See the entry |
| [1745](bug-1745-a-relay-that-started-during-parking-was-unhealthy.md) | A relay that started during parking was unhealthy | See the entry |
| [1760](bug-1760-a-parked-flood-was-told-once-a-minute.md) | A flooding reach stayed parked while calm ones woke | See the entry |
| [1783](bug-1783-roles-overrun-their-limits.md) | Relays and witnesses overran their own limits | See the entry |
| [1831](bug-1831-unknown-before-the-journal-was-read.md) | A starting witness said `unknown` of readings that it had served | See the entry |
| [1850](bug-1850-a-leap-is-served-on-the-old-datum.md) | A lying witness had a reading served 300 m off (partly open) | See the entry |
| [1852](bug-1852-clients-take-a-sources-word-for-the-datum.md) | The Python client and `export` took a source's word for the datum (partly open) | See the entry |
| [1856](bug-1856-a-lying-witness-keeps-a-bracket-wide.md) | A lying witness kept a relay's bracket wide | See the entry |
| [1922](bug-1922-an-export-takes-silence-for-no-new-datum.md) | After a stall of its link, `export` writes levels on the old datum | See the entry |
| [1923](bug-1923-a-stream-misses-a-small-change-of-datum.md) | A Python stream gives a reading on the old datum, though it has an honest source | See the entry |
| [1940](bug-1940-a-dead-witness-was-dialled-by-every-reach.md) | Every reach dialled a dead witness, and asked all witnesses for each miss | See the entry |
| [2010](bug-2010-one-failed-copy-lets-a-witness-leave.md) | One failed copy from the leaver let its removal go ahead | See the entry |
| [2064](bug-2064-the-cache-is-behind-what-it-has-served.md) | The cache says less than it has said, while a relay is away | See the entry |
| [2065](bug-2065-a-new-witness-denies-a-closed-reachs-epochs.md) | A witness that joins after a closing gives 404 for that reach's readings | See the entry |
| [2122](bug-2122-a-removal-went-ahead-of-the-copying.md) | A removal went ahead of the copying of spare reports | See the entry |
| [2183](bug-2183-an-audit-passes-a-false-datum.md) | `audit` passes a file with a false datum | See the entry |
| [2240](bug-2240-a-closed-reach-goes-with-its-witnesses.md) | A closed reach goes with its witnesses, if no relay has it | See the entry |
| [2260](bug-2260-a-stream-from-a-leaver-names-the-old-datum.md) | A Python stream from a leaver gives new levels under the old datum's name | See the entry |
| [2261](bug-2261-an-audit-calls-a-leavers-true-datums-false.md) | `audit` calls the true datums of a leaver's export false | See the entry |
| [2263](bug-2263-one-honest-witness-is-no-longer-enough.md) | One honest witness is not always enough for a relay (partly open) | See the entry |
| [2264](bug-2264-the-python-client-asks-a-moved-name-at-its-old-address.md) | The Python client asks a source that has moved at its old address | See the entry |
| [2265](bug-2265-a-python-reach-withholds-what-a-new-one-gives.md) | A Python `Reach` withholds saved readings that a new one gives (open) | See the entry |
| [2282](bug-2282-a-healthy-witness-has-not-caught-up.md) | A restarted witness passes `/healthz`, and says that it has not caught up | See the entry |
| [2301](bug-2301-a-short-export-has-too-long-a-line.md) | A short export before many rosters failed its audit | See the entry |
| [2346](bug-2346-a-hung-backup-holds-up-the-caches-streams.md) | A hung second relay keeps a stream from opening at the cache | See the entry |
| [2347](bug-2347-the-stream-of-all-reaches-says-unknown-after-a-pause.md) | The cache's `/v1/stream` still calls signed epochs `unknown` after a pause | See the entry |
| [2410](bug-2410-an-old-latest-after-a-missed-turn.md) | A witness that has missed a parked reach's turn gives an old `latest` | See the entry |
| [2411](bug-2411-a-parked-reach-proves-no-scale.md) | In a parked reach, a reading that is held back stays `unknown` until the next turn | See the entry |
| [2412](bug-2412-a-witness-withholds-a-reading-that-its-reports-prove.md) | A witness withholds a reading that its own reports prove | See the entry |
| [2413](bug-2413-a-served-reading-is-in-doubt-again.md) | A station serves a reading, crashes, and calls it `unknown` | See the entry |
| [2603](bug-2603-a-paused-station-names-the-old-scale.md) | A paused station gives a new reading with the old scale | See the entry |
| [2481](bug-2481-a-malformed-request-got-503.md) | A malformed request got 503 from a server that lacked its rosters | See the entry |
| [2620](bug-2620-a-withheld-roster-renames-readings.md) | A source that withholds a roster renames readings in the Python client | See the entry |
| [2621](bug-2621-a-history-takes-an-unproved-datum.md) | The Python client's `history` takes an unproved datum, though it holds the proof | See the entry |
| [2625](bug-2625-the-caches-latest-goes-back-within-an-epoch.md) | The cache's `latest` goes back when a relay wakes within an epoch | See the entry |
| [2626](bug-2626-a-leaver-lacks-the-voucher-of-a-closing.md) | A leaver never fetches the voucher of a closing | See the entry |
| [2629](bug-2629-a-relay-without-stages-holds-a-stream-after-a-recovery.md) | After a recovery, a relay that lacks flood stages holds up a Python stream | See the entry |
| [2632](bug-2632-an-old-voucher-outvotes-an-honest-relay.md) | In the Python client's `history`, an old voucher outvotes an honest relay | See the entry |
| [2780](bug-2780-an-old-history-fails-at-a-relay-that-refuses-latest.md) | An old span's `history` fails at a relay that refuses `latest` | See the entry |
| [2782](bug-2782-a-station-gives-a-python-client-no-reading-of-an-idle-reach.md) | A station gives a new Python `Reach` no reading of a parked or dark reach | See the entry |
| [2805](bug-2805-a-short-pause-sends-the-cache-to-a-hung-relay.md) | A short pause of one relay sends the cache to the other, which hangs | See the entry |
