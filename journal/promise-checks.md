# Runs of the promise check

Each run of `scripts/promises`, with its commit, its seed and its verdicts. [promises/README.md](../promises/README.md) explains the two verdicts.

## 6cf2866, seed 2: the first check

All 31 scenarios of the time, four of them without witnesses: 3,087 epochs and 923,068 answers. The judge saw 30 of 30 planted breaches.

- Broken within the documents' conditions: P11, P12, P15, P16, P17, P24, P26, P29, P49, P57.
- Broken by their plain words only: P1 to P5, P7, P13, P19, P22, P23, P51, P52, P73.
- Not exercised: P14, P36, P48, P61 to P65, P69, P74.
