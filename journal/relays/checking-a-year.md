# Checking a year of readings

**Problem.** `export | audit` of a year took 478 s, and `verify` 278 s. Each reading got a single check of 57 µs. `audit` used one core, and `export`
fetched, checked and wrote in turn. The target of 30 s on 8 cores leaves 38 µs a reading, for two checks, four passes of JSON and the relay.

## The check

Microseconds a signature, the range of three runs, on a loaded machine without link-time optimisation:

| Way | 72 at once | 936 | 4,096 |
|---|--:|--:|--:|
| One by one | 55-62 | | |
| A random sum of the equations (its cost only; never wired in) | | | 9-13 |
| Each `s·B − k·A` from multiples made for the batch, curve25519-dalek 4 | 31-43 | 22-31 | 20-26 |
| The same with version 5's one inversion for all encodings | 34-50 | 22-32 | 17-29 |

Noise hid version 5's gain. It is kept because it saves 265 field operations a signature, beside the 306 that the final design's additions take.
Among 8 readings the multiples lose, at 80 µs, so under 24 each is checked singly.

The random sum is the quickest, and was refused. It cannot see an `R` that is off by a point of small order. An audit would then pass a
reading that every dam and `openssl` refuse. To exclude that takes 128 further subset sums and their subgroup checks, which on paper costs as much as the table below.
It also needs randomness, and a second pass to name the bad line.

**A wrong guess:** 120 ns for a point addition, and so 8 µs a signature. It is over 200 ns, and the first whole version took 52 s.
So a long history now prepares its key: 15-bit digits, 90 MB, 34 additions in place of 58 to 72. Sixteen bits would save two more, for 170 MB.

## The commands

Seconds for a year, on 8 quiet cores. The middle column is ten times a run of 36 days. The last is one run.

| | Before | All cores, multiples for each batch, reading ahead | Prepared key, and the three changes below |
|---|--:|--:|--:|
| `export \| audit` | 478 | 52-54 | 25.9 |
| `export` | about 400 | 30-31 | 18.6 |
| `audit` | | 20-24 | 11.2 |
| `verify`, JSON | 278 | 38-40 | 11.6 |
| `verify`, CSV | | 13 | 10.1 |

The CSV row shows the check's own gain, since nothing else on its path changed. The others were not timed apart:

- `verify` asked serde_json after each value whether the text had ended. Its "no" is an error, which counts the lines from the start of the piece.
- `audit` parsed each line twice. A line with exactly a reading's six fields is now parsed once.
- A page's text formatted a thousand bytes of hex one at a time.

The floor of this design is the additions: 2 × 34 × 0.2 µs × 6.3 million on 8 cores is 11 s. The rest is hashing and JSON, with no single large part.
`history.csv` takes 5 s, and was left alone. One reading verifies in 9 ms and one page audits in 12 ms, before and after.
Old and new `verify` and `audit` gave the same bytes and status on 18 sound and damaged files of 4 MB or less.
One thing differs by design: `verify` now reports an array's items as it reads them, so a syntax error late in an array comes after the earlier items' lines.

No test was replaced, and no judge changed.
