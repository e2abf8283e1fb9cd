# Ceremonies that starve themselves

**The problem.** In [one run on separate machines](first-design-testing.md#power-loss-and-partitions-on-separate-machines)
a reach with 14 `hoard` liars failed every repair, left a successor unsigned for 276 s, and then lost its key.

**What that run's logs show.** The guess had been that the shared cores were full. But 649 logged timers fired a median
of 1 ms late, and 24 ms at the 99th percentile. It was messages that were late: stations logged 415 times that an attempt
had passed on over 187 KB, although hoarders keep nothing back in a ceremony. And quick or certain attempts were
confirmed six times at one station while the successor waited. What first made the messages late is **not known**. On
simulated 5 Mbit/s links, 15 s of random delay made the old code send up to 6 MB, but it recovered.

**Reproduced** on real processes: four reaches of 30 under `taskset` on one core, a swap in each at once, no liars. No swap
was done in 90 s and 65 of 84 epochs were missed. When the orders expired, all four signed again at once.

## Four causes

1. **Copies.** A round after a phase begins, each member says what it holds, and everybody sends it the rest. One that is
   behind with its mail holds little, so it gets 29 copies of what is already in its queue.
2. **Overlap.** A phase lasts about an epoch. So three certain attempts and a quick one all began a phase within
   the same 600 ms, in every epoch, whatever had become of the last.
3. **Cost.** Two thirds of the work of checking a dealing was to test its 16 commitments for their order.
4. **A deadlock that needs no overload.** If one honest station lacks its share and another is being swapped out, no sharing
   has 16 honest holders *in the old roster*, which alone signed the successor. Found by reading. The simulator's operator
   waits for every share before it orders a swap, so no seed could find it.

## What was done

- A member that lacks more than the liars' values is late or lying, and is sent nothing. That alone made things worse:
  others finished without it, and liars confirmed for it. So it also objects, as does one that is passed a value too late.
- After two epochs with setbacks a station abstains from certain attempts for 25 s, after three for 50 s, and waits
  longer for a quick attempt's roll call. Steady attempts go on. In those it waits another Δ before it says what it lacks.
- Only the sum of 16 dealings is tested for its order. Checking a dealing and opening a piece went from 903 to 202 µs.
  Clearing the commitments' cofactor is simpler, and liars could not force the slow path, but it changes their encoding.
- A successor's own late hearings are held among its own stations, and a confirmed quick result joins the reserve.

`swap` still goes ahead while a share is lacking. Its ceremony repairs too, and a liar's plea must not hold it up.

## Measured

`taskset -c CORES basin up DIR --detach --liars FILE`, and `basin swap` for every reach at once, at the default timing.
One run each unless more are given, on a machine that others used. *Before* is `6f5fd66`. *After* includes the
[steady attempts](choked-links.md), which came at the same time. Rows marked † lack the last change below.

| Reaches, cores | Liars in each | Before | After |
|---|---|---|---|
| 4, 1 | none | no swap in 90 s; 65 of 84 epochs missed | 14 to 19 s; 5 of 24 missed. Twice †: 13 to 42 s; 18 of 74 missed |
| 3, 1 | 14 `hoard` | no swap in 90 s; 35 of 63 missed | 8 to 14 s; none of 17 missed |
| 4, 1 | 14 `hoard` | no swap in 90 s; 59 of 83 missed | **two swaps of four; 49 of 81 missed.** †: none |
| 4, 1 † | 14 `bad-dealer` | no key in 100 s | keys in 42 to 58 s, swaps in 39 to 58 s; none of 59 missed |
| 32, 8 † | 14 `bad-dealer` | keys in 41 to 62 s; 240 ms of processor a station | 41 to 60 s; 170 ms |
| 32, 6 † | 14 `bad-dealer` | 21 of 32 keys in 90 s | all in 42 to 61 s |
| 32, 4 † | 14 `bad-dealer` | no key in 90 s | **no key in 90 s** |

So eight cores were enough before too, when they were the basin's own. The last change was that a running attempt is no longer
visited at every message of the readings. The three tests at the end of `tests/overload.rs`, which charge each ceremony message
12 or 15 ms, and the two at the end of `tests/rescues.rs` all fail at `6f5fd66`.

**Left.** At 120 stations a core, missed epochs among hoarders and what remains of the ceremonies still fill the core
together. Without a swap, those readings recovered within three epochs of a 20 s stall. The first epochs of a swap are
lost before any station knows that it is strained. An objection does not count in a steady attempt, so a straggler can lose its share there.

**Wrong guesses.**

- That cheaper cryptography would be enough. It was for the founding, but three of four swaps among hoarders still failed.
- Counting every failed attempt as a setback. A station that had been alone then objected to everything on its return.
- Resting from steady attempts too while readings are missed. It changed nothing among hoarders, and was taken out.
