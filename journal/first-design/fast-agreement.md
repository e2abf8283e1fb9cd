# Agreement in one round trip, and a slow path that fits the link

**The problem.** The [baseline](baseline.md) waited out 15 rounds of Dolev-Strong in every epoch:
2,412 ms and 132 KB a station. Worse, it broadcast every station's input, so 14 liars that each
reveal two values late can make an honest station relay 28 long chains in one round. That is about
400 KB even if it skips those who have signed, and a 5 Mbit/s uplink carries 94 KB in one Δ. This
last figure is arithmetic; the baseline never met those liars.

## The fast path

A leader proposes, stations echo, and 29 echoes or 16 votes certify. The rules are at the top of
`crates/protocol/src/agreement/mod.rs`. One reach on an otherwise busy machine, `scripts/bench --reaches 1`:

| | p50 | CPU | sent |
|---|---|---|---|
| Baseline | 2,412 ms | 15 ms | 132 KB |
| Healthy | 22 ms | 6.4 ms | 13 KB |
| 14 silent | 325 ms | 10.7 ms | 22 KB |

Three things keep it cheap. A proposal lists levels and no signatures, since its receiver has the
reports from authenticated links; so in a healthy epoch only the leader checks a report's signature.
Signatures are checked in one batch, and only when they complete a quorum. And a station checks only
that the proposed level is inside the clamp, so nobody has to agree on weights.

*Considered and not built:* no leader when all 30 reports agree. It saves one hop, but liars that
equivocate lock honest stations on different levels, and unlocking them safely needs evidence that
a liar can withhold.

## The slow path: flood one warrant, not 30 inputs

Broadcasting inputs is needed only because an input cannot be checked, so the median must outvote the
liars'. If every value came with proof that it is in range, any common choice would do, such as the
lowest. A station then relays only the best value that it knows, once a round.

The proof is 15 signed *bounds* around the level. Making sure that honest bounds always meet took
three tries:

1. Bounds from each station's own view do not meet. Liars report high to one station and low to
   another, and the trimmed views are the top two and the bottom two honest levels. So stations first
   compare views, and drop whoever equivocated.
2. Trimming at least 7, which keeps a reading exact on any network against 7 liars, parts them again.
   That trim, and the tolerance rule, now count every report that a station has seen.
3. With 14 liars exactly 1 m high, 3 stations dead and a tolerance of 500 mm, the level halfway between
   the camps passes every check. Bounds now shrink to levels that somebody reported.

The tolerance rule thereby moved from the decide to the echo and the bounds. A warrant proves it, so
honest stations can no longer be split by it at the last step.

The comparing happens while the fast path runs, so the flood starts at 5Δ, when a certificate stops
counting, and ends at 20Δ. Against liars that reveal late, the largest burst in one Δ is 58 KB, on
simulated cellular links. (At first it was 83 KB, and half of that was not the flood at all, but the
proof of a new term and needless permits.) *The price:* liars choose the level, within the honest range, in a slow epoch.

## What the liars found

- **Two readings, on a timely network without witnesses.** A station that learned the signature
  stopped, though it had told others that it held a certificate and would have flooded it at 5Δ. The
  rest decided another level at 20Δ. I had argued that they would ask, and missed that they ask before
  it knows. It now sends the signature to everybody who may be waiting.
- **A leader that lingers is never deposed.** It lets the certificate form just before 5Δ, and shows
  the signature when the second wave of coordinators goes out: 1,187 ms in every epoch. Slow signing
  cannot be a ground for deposing, so stations stop waiting for such a leader instead: 746 ms.
- **A reading out of range at a change of generation** (the simulator, twice in a million epochs). Every
  argument here assumes that a view holds all honest reports. I had dropped messages of another generation,
  and liars can choose who learns of a successor before the tick. Reports now count in any generation.
