# Running the tests that wait side by side

**The problem.** `.ci/run` took 25 to 29 minutes on 32 cores, in three phases. In the last two, nearly every core was idle, because the tests wait for real epochs.

**What we measured,** on three cores, with other work on the rest of the machine:

| Part | Time spent in tests | Processor time | At once, before | At once, now | Calculated time now |
|---|--:|--:|--:|--:|--:|
| `interop` | 58 minutes | 9.5 minutes | 10 files | 16 tests | 4 to 5 minutes |
| Timed Rust tests | 58 minutes | 3 minutes, without detached daemons | 10 tests of one program | 16 tests | 4 minutes |
| Fault scenarios | about 110 minutes | a fifth of that | 11 | 20 | 6 to 7 minutes |

The three parts now run together, and keep about ten cores busy on average. The Rust tests keep ten cores to themselves, as before.

| Option | Gain by itself | Chosen |
|---|---|---|
| A network namespace for each `interop` worker and each timed Rust test | It lifts the limit of 17 blocks of ports, so the third phase can join the second. That saves the whole third phase | Yes |
| Dealing out `interop` by the test | Its longest file took 442 s, and its longest test 89 s | Yes, except for files whose tests share a basin |
| nextest in place of our script | No program's slowest test holds up the next program. That test takes 150 s | Yes |
| Installing `cargo-deny` unoptimised, beside the builds | It leaves the critical path of a new machine | Yes |
| Temporary files in memory | Not measured. It keeps other tests' syncs away from the fault scenarios, which still use the disk | Yes, on a large machine |
| Merging the adversary's 41 test programs | They all compile and link within 6 s on 32 cores. One large program would be slower to rebuild after an edit | No |
| Fewer scenarios, or fewer seeds | The time is not needed | No |
| Simulations beside the timed tests | It would save a few more minutes, but busy cores make real epochs late | No |

**What failed.** The lock on a block of ports was a file, so workers in different networks still competed for the 17 blocks. It is now an abstract socket, whose name belongs to the network.
The page's tests ran `npm ci`, which cannot reach a registry from a private network. The step now runs it first.

**The whole run** then took 13 minutes on 32 quiet cores, with the dependencies already built: 7 for the builds and simulations, and 6 for the real processes.
