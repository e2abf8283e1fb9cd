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
