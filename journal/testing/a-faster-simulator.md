# A faster simulator

**The problem.** A target of 5 late epochs in 100,000 takes 200,000 epochs to show, for each row. With four witnesses and 14 `patient` liars an epoch cost the simulator about 130 ms of CPU, and about 70% of that was curve arithmetic.

| Option | Gain | Verdict |
|---|---|---|
| Remember the results of the checks that 35 nodes repeat | Not built. Drawing nonces and signing are not repeated, so they would stay | It also needs hooks in the product's cryptography |
| A toy group in place of the curve | Not built. It would save a further fifth | Keys would sort differently, so no run could be compared with the real one |
| A feature of `basin-threshold` | Not built | Cargo unifies features across a workspace, so `basin` could get it |
| **Keep each point as its logarithm** | With mimalloc, 37 to 46 ms an epoch with five witnesses | Chosen |

One process plays every node, so it has made nearly every point that it meets. `fast-sim/curve` stands in for `curve25519-dalek`, and keeps such a point as a multiple of the base point. Checking a signature then takes a few products of scalars.
The real curve is used only to encode a new point, and for points that liars have made up. So every byte is the same, and `scripts/fast-sim --check` compares whole runs with the ordinary simulator's. Only the workspace in `fast-sim/` patches the stand-in in.

**The aim of ten times was missed.** What is left is flat: encoding nonces takes 17%, scorecards in a flood 17%, and nothing else over 6%. The agenda, which took 9%, became a heap, whose gain was not measured by itself. The tests still use the real curve, so CI is no shorter.

**The search.** The earlier search ran a model of the signing alone, which knew nothing of the wait for reports. It was removed in `e08cd6e3`. `scripts/search-liars` runs the simulator itself. Late epochs are too rare to rank schedules by, so give it `--stalls 5`, and measure its worst schedules again on ordinary links.
