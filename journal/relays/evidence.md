# Reports travel ahead of their reading

**The problem.** With 14 gauges at 1,450 mm, 13 at the true 1,000 and three dead, the reach signed 1,450, and that reading looked like any other.
No report left the protocol. A reading's bound must be there when the reading is, must not delay it, and must survive a lying witness that brings the reading first.

## Choices

Only the chosen options were built. The others lost on paper.

| Question | Chosen | Not chosen |
|---|---|---|
| When a witness hands reports over | As it checks each. Relays and dams then verify while the reach still agrees | With the reading. A liar that comes first with none leaves a choice between waiting and serving no bound |
| How they travel | On the reading's stream, so an honest source's reading never overtakes them | A second stream, which doubles a witness's connections and orders nothing. A fetch after each reading, which makes a dam's register say "unknown" in every epoch |
| Their size there | One event of 180 bytes each, which the uplink's pacer never holds back | One event of 4 KB, which waits its turn under a flood, with the reading behind it |
| How a client asks | A header | A query, which was written first. The dam tests' source matches the path exactly, and a user's may too |
| On disk | 72 bytes at a fixed place for each seat, with a checksum of its own | A log, which needs an index. Compression can gain 11 % at most, since 64 of the 72 are the signature |
| A bad signature from a witness | Dropped, and not held against the witness | Shunning it. Witnesses check by ZIP 215 and relays strictly, so a lying station could have every honest witness shunned |

The price is 5.4 KB an epoch on each stream. By arithmetic, a relay that follows four witnesses of 32 reaches takes in 1.1 Mbit/s. A binary event by seat would take about half. Stations send nothing more.

## Measured

Thirty stations, with a witness that forges its HTTP answers and a station that equivocates, through a swap. One relay was killed and emptied.

| | Stations' agreement | Witnesses' agreement |
|---|--:|--:|
| Streamed readings that had a bound | 24 of 24 | 16 of 16 |
| Polls of a dam that gave a bound | 200 of 200 | 120 of 120 |
| The emptied relay's first `latest` had one | yes | yes |

A reading's latency was not compared with the build before.

The next figures are single runs on two busy cores, which relay and client shared. The first five rows are from `scripts/bench-by-date`.

| | A day | A year |
|---|--:|--:|
| `history.csv` | 0.04 s | 8.6 s for 976 MB. The relay's memory peaked at 21 MB |
| With `step=900` | 0.02 s | 0.3 s |
| EDR | 0.03 s | 4.7 s |
| `history.csv` into `verify` | 0.6 s | 278 s |
| `export`, with the witnesses down | 2.2 s | about 400 s: it was stopped at 92 % |
| `reports`, 518,400 of them | 22 s | |
| `reports --step 60` | 1.8 s | |

The last four are bound by Ed25519, at about 60 µs a signature, and so they use every core. Checking levels against a page's hash would be far quicker, but would pass a file with damaged signatures.

## What went wrong

- At each start, a relay first read its whole week of reports to find what to ask its peers for: 8.4 GB for 32 reaches. It now skips files that have no hole.
- `plotters` never returned when an integer axis was given no light grid lines.
- `"bound_mm": null` broke four tests that compare a dam's whole message. The field is now absent in that case, as it is at a relay, and the tests are unchanged.
- OWSLib reads only OpenAPI 3.0, so the EDR has a small description of its own. It also sends `parameter_names`, where the standard says `parameter-name`.

## Tests that changed

- `the_map_is_frozen` expects 65535 in register 14, which was a reserved 0.
- `test_openapi.py` asks only witnesses for `/charter`, since no other server has that path. It allows a 400 from the two new paths that take a span, as from the older ones.
