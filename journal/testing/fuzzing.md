# Fuzzing a station that is alive

**The problem.** Random bytes stop at the decoder, and the rest stop at a signature. The code that is
worth fuzzing runs only in the middle of an epoch or a ceremony, for messages that are validly signed.

**Options.**

- *One long-lived station, fed input after input.* It would be fast, and a crash could not be replayed
  from its input. Not built.
- *Tapes* (`station`, `witness`, `siege`). The simulator records all that each node of a 4-station reach
  meets in several lives. An input restarts one machine from that disk and seed, plays part of its tape,
  and then changes or invents messages. A deserializer makes them, copying a real message or filling
  each field aptly by its name, and changing a field or two. So a new kind of message needs no new
  generator, only a line that says how it is signed.
- *A whole simulated reach for each input* (`reach`). At first rejected, because it pays for a key ceremony
  every time. But only there do peers answer, and only there can the promises be judged. With under 2% of the
  live inputs it found four of the five things that were found.
- *Stand-in signatures.* Curve arithmetic was 54% of the time, so even free signatures could only double
  the speed, and a crash would not replay under `cargo test`. Not built.

**Measured.** Ten minutes from the seeds, a core each of a busy machine, on the same protocol. Lines are
those of `crates/protocol` (5,132), less the counts from recording the tapes.

| | `station` inputs | `witness` inputs | Lines run |
|---|---|---|---|
| Bytes bent; every crate instrumented | 65,295 | 132,658 | 95.8% |
| Fields changed; only the protocol's crates instrumented | 234,912 | 683,862 | 97.4% |
| With `siege` and `reach` too | | | 98.6% |

An input holds about as many messages as before. The speed came mostly from no longer counting the
branches of the curve arithmetic.

**Coverage misled.** At 98.6% the targets still missed faults that were planted in them.

| Planted | Missed in | Then found in | By |
|---|---|---|---|
| A witness stamps twice | 158,284 inputs | 2,030 | weighing the moves by hand, and changing one field where several were |
| The docket has no bound | 33,181 | 14,288 | the same, and a changed number that mostly moves with each round |
| A proposal is not checked against the view | 3,150 | 185 | drawing inputs afresh |

The last was a wrong guess: that feedback from coverage always helps. At six inputs a second nearly every
run looked new to libFuzzer, which kept it and stayed near its 24 seeds. Three in four inputs are now drawn
at random. These are single trials. The term's overflow was found some ten minutes after the first change.

**Other wrong guesses.** libFuzzer lengthens inputs slowly by default, and after the first run its longest
station script was 8 bytes. The first growth that `siege` reported was that of its own notes.

## The second design

The tapes and the deserializer were kept. A changed number is now mostly changed wherever it recurs, so that a span, a slot or an epoch still
agrees with its copies, and one move sweeps every field of a live message. One program serves all targets, and `cargo fuzz` is not needed.

The runs were short, on a busy machine, and each on the code of its minute. The counts include corpora that were run again.

| `station` | `witness` | `siege` | `reach` | `packets` | `streams` | The other ten |
|---|---|---|---|---|---|---|
| 17,542 | 15,926 | 29,157 | 2,192 | 71,639 | 58,787 | 45 s each |

It found three faults, each of which has a unit test now:

- Once an epoch had two readings, which takes more liars than the promises bear, honest witnesses passed the second round for ever, since their
  archives kept the first. Nothing more was signed, even after the network healed (`reach`).
- A saved proof of `missed` whose span was damaged exhausted the memory at every start. It would have had to pass the store's checksum.
- A record that dated a sharing at the end of time overflowed a sum in the status. It takes a quorum of lying witnesses.

**Not covered.** Only `reach` has more than four stations, in one input of 32. No target can sign with the group key, and only the liars'
own strategies make a false dealing whose proofs hold.
