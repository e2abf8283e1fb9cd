# What was run against the first design, and what it found

**This is a record of the [first design](../agreement/second-design.md).** Its figures, commands and file names are those of its day. [docs/testing.md](../../docs/testing.md) says how things are now.

What has been run against the promises in `docs/guarantees.md`, and what it found.

## The simulator

`basin-sim` drives the daemons' own state machines, with the real cryptography, on virtual time,
networks and disks. A seed replays a run exactly, as long as the code is the same.

```
cargo build --release --workspace
target/release/basin-sim run --seeds 1000         # what scripts/test runs
target/release/basin-sim run --seconds 3600       # for as long as you like; --help narrows the draw
target/release/basin-sim replay 46 | less         # every message, write and fault of one seed
scripts/safeguards                                # take each safeguard out, and find the breach
```

**A seed draws** a reach of 3 to 10 stations (30 in one run of 200) with 0 or 4 witnesses; up to the
most liars that it bears, of any strategy or as twins, usually first in line to lead; 0, 1 or 4 lying
witnesses; links from local to cellular; and 40 epochs of weather. Faults are crashes between any two
actions, with unsynced writes lost; blackouts; old and empty disks; pauses; one-way partitions; clock
steps; dead sensors; and loss, delay, duplication and censorship of messages. In a fifth of the
stormy runs they begin before the key is made. In a third of all runs, stations and witnesses are
swapped and old shares retired meanwhile.

**Every run is judged** by the table in `docs/guarantees.md`. The judge works out who was out
in each epoch, and demands what that column promises. A
reading counts as signed if the liars *could* assemble its signature from their own key shares and
the signature shares sent to them. No nonce may sign twice, and the liars' pooled key shares must not
give the key. A level's range is judged by the roster that decided it. Then all faults end: within 30 s every honest station must hold every outcome,
within 60 s a swap that was ordered must be done and every node must take part again (90 s if there is
no key yet), and the reach must sign. Last, the liars leave for good, and the honest must sign alone.
(Not if most witnesses lie, or one of the excuses below has cost the reach its key.)

**Who is out** follows only from what the scenario did to honest nodes: crashes, pauses, clock steps, dead
sensors, and links that were cut, lossy or slow. What liars withhold does not count, nor does the time that a message
waits for its sender's uplink or for a connection. A station that says it is behind, or has no share, is out only if
such a fault struck it or one of its links since its last share, and for at most a minute and two epochs after the reach's last fault.
`tests/outages.rs` plants weaknesses that liars might exploit, and the judge must report every late epoch.

**Its limits.** Processing takes no virtual time, and no downlink is ever full. The transport is a model (packets, uplink queues,
repairs, retransmission), with independent losses and no handshakes. Those who ever lose a disk stay,
with the liars, within the number that may be faulty. No swap is ordered while an honest station is
down or lacks its share. A cut or late link may explain a missing share at either of its ends, and with radios the time in their
queues counts as the network's. Relays and HTTP are left to the tests on real processes.

### What was run

All but the last of these runs had a judge that [excused some of what liars caused](../testing/who-is-out.md), and no `plead` liars.
They say more about wrong answers than about late ones.

**985,282 epochs under faults** in seeds 1,000 to 25,999 at `e565b00`, about 69% of them within bounds, and seeds 0 to 999 make it
a million (`basin-sim run --seeds 26000`). No run gave a wrong answer. **One missed an epoch that was owed:** in seed 24721, after a storm
and without witnesses, a liar hid an election. That is mended since, and the agreement's rule for stragglers came later too.

**305,695 more** in seeds 30,000 to 37,752 at `8f8539a` gave no wrong answer, and missed no epoch that was owed. **Two runs did not recover
in time.** In seed 34536 (30 stations, cellular links, 14 bad dealers) a swap was not done a minute after healing. In seed 37148 (three stations, one of them twins)
the honest ones lost the use of the key: they had restarted, and forgotten that a generation was erased, which then crowded out the one that they needed.
[Both](repairs-in-time.md#two-ways-never-to-end) are [mended](rescue.md#an-erased-ancestor-in-the-way).

The million before, at `7bf4da0`, had five such runs. Two swaps were held up by liars who offered older sharings, which is fixed. Two elections
came to light late. And in one storm three disks were lost while two of nine stations lacked their shares, and the key with them, which is a
[limit](#the-limits-of-its-key) that the judge does not excuse.

Earlier millions, under a judge with more excuses, broke a promise in 2 runs at `42bfced`, in 11 at `d7cc0b9`, and in 24 at
`2003e23`, two of those with a reading out of range.

**103,040 epochs of the worst strategy on cellular links** (2,576 runs of 40, at df8d431):

```
basin-sim run --seeds 2576 --stations 30 --witnesses 4 --liars 14 --lying-witnesses 0 \
    --liars-lead true --lie worst --meddling false --links cellular --weather fair
```

103,031 were on time (99.991%) at a client one hop from the first honest station, and no promise was
broken. The median wait was 899 ms, and p99 4,807 to 4,818 ms from machine to machine. Every run starts
a new reach with all 14 liars first in line and no record against them, so the slowest epochs come far
more often than in a reach that stays up. They leave under 200 ms to spare, and no processing time is
counted. A station sent about 450 KB an epoch, and at most 59 KB within one Δ. In 53% of the epochs
some message between honest stations was later than Δ.

**`scripts/test` runs seeds 0 to 999,** which pass. A change to the protocol makes them different runs.
**A long run with `--lie plead` can fail:** once 24 generations are unerased, a station that loses its share [gets none](#the-limits-of-its-key). [The journal](../testing/who-is-out.md) has the shorter runs that once failed.

### What it found

Fixed:

- Two witnesses stamped one level and two another, and the epoch stayed `unknown` for ever.
- In a reach of odd size, liars who said that time had ended silenced a restarted station for good.
- A station whose clock was a little behind dropped a ceremony once the others had signed its result,
  which could leave the honest one share short for good.
- After three poor resharings in a storm, the last sharing that the honest held could not be rescued.
- A seat's seventh lost disk waited five minutes for a share.
- With 14 bad dealers on cellular links, 30 stations never made a key.
- A coordinator that had found one bad share left the rest unexamined, and started no other attempt.
- In eight runs a station still lacked its share 60 s after a storm. [The journal](rescue.md) has the
  causes, and `tests/rescues.rs` their tests. One of the eight was beyond any repair.
- A backlog of unsigned permits drained at only four an epoch.
- In a reach that had forked, a coordinator announced its signature in an endless loop (seed 25129).
- Liars that showed a successor to only some stations left honest reports out of the others' views,
  and got a reading out of range. A report now counts in any generation.
- An epoch stayed `unknown` when some honest stations had given it up and the rest held its permit.
  With witnesses, the permit now wins.
- A successor could be given up and signed all the same. Now [none is given up](one-successor.md).
- A lying witness beside an absent one got a false `missed`. Now [a trial](missed-and-unknown.md) comes first.
- A station that had seen a permit but given no share forgot it in a restart, and helped to a false `missed`
  once a witness had lost its disk (seed 4455 at `363a893`).
- Liars parted the stations' terms as a generation took over, so that they had no coordinator in common
  (seed 10296 at `42bfced`).
- Without witnesses, an epoch stayed `unknown` for good when some honest stations had waived it and the rest held
  its permit (seed 22600 at `42bfced`), or when they held permits for two levels. Now
  [an appeal](missed-and-unknown.md#appeals) settles both.
- A witness that slept through a swap of witnesses took the old ones' closings for a false `missed`
  (two of 498 runs with two lying witnesses). It no longer heeds them for epochs that its lock fences off.
- With two lying witnesses, permits for two levels left an epoch `unknown` for good (seed 2300 at `62b5505`).

Most have scripted tests in `crates/adversary/tests`.

**It did not find** [two readings](one-successor.md#what-a-third-reader-found) and a false `missed` across swaps of witnesses
behind a partition. A reader did, and `tests/forks.rs` has the scenes. Both are fixed.

**An election that comes to light late** costs no epoch, at 13 moments of an epoch and for each kind of swap (`tests/late_elections.rs`).
That counts on the next poll. [What is left](one-successor.md#what-is-left) is not excused: the judge would report it as a breach.

The judge would report a false `missed` or a second successor that comes of
a lost disk behind a partition, though neither can be prevented.

**What the judge excuses.** All that follows a second key or roster, only where uniqueness is not owed.
Recovery, if the key was founded while too many were out and the honest never held a quorum of shares.
And these four, each worked out from what happened in the run:

| Excused | Only if | Demanded instead |
|---|---|---|
| An epoch stays `unknown` | The honest witnesses' stamps leave it to a lying one, which is asked after healing and neither closes it nor completes its permit. A witness that restarted before the epoch was overdue may have stamped | It is settled within 30 s once that witness answers |
| The same | Witnesses without an honest majority got so many stations to say `missed` that the rest cannot sign their permit | The rest keep the permit on disk |
| An epoch is late | At its tick, witnesses without an honest majority still withheld their stamps for the roster that replaces them | The first epoch after the stamps is on time |
| Nothing more is signed | One lost disk broke the only quorum of shares that the honest ever had, within a minute of the fault that left others without | Every epoch without a permit is settled, and every reading reaches all |

`tests/excuses.rs` brings each about, and plants faults right beside it, which the judge must find.
[The journal](../testing/excuses.md) says why none is owed. The first is a limit of this design, in which
a witness speaks once in an epoch: witnesses that voted in rounds could settle it without the fourth.

### The checks can fail

`scripts/safeguards` edits a temporary copy of the source as `crates/adversary/safeguards.toml` says.
The simulator must then find the promise broken, on a seed that the unedited source passes. It takes
about five minutes on four cores; `scripts/test` only checks that the edits still apply.

| Taken out | What breaks |
|---|---|
| The clamp | In range |
| The threshold of 16 | One key: the liars' pooled shares give it |
| Erasing old shares (scripted scenario) | One key: the disks of those who left give it |
| The honest station among a dealing's vouchers | Recovery: no key is made in time |
| The last slow round | Unique |
| The witnesses | Unique |
| The tolerance rule | In range |
| Sitting out after a restart (scripted scenario) | Unique |
| Saving the permit before giving a share | Saved |
| Finishing a hoarded reading | It stays `unknown` |
| Single-use nonces | A nonce signs twice |
| The wait between echo and vote | On time: the honest decide different levels |
| Checking a proposal against one's own view | In range |
| Refusing a certificate after 5Δ | On time |
| A certificate's precedence in the slow agreement | On time |
| Leaving equivocators out of the survey | On time |
| The deputy's wait until 3Δ; heeding the deputy after a late echo | On time |
| Not voting under an old term (scripted scenario) | Unique |
| Passing the signature to those who await a certificate | Unique |
| The tellers' lock; refusing a stamp after a later second (scripted scenarios) | One key: two successors |
| The last round of a poll's relay | One key: two successors |
| Either half of the fence at a swap of witnesses; the stations' fence without any (scripted scenarios) | Unique |
| The fence of a witness that stamps before it is bound, or skips a generation (scripted scenarios) | Unique |
| Stamping no poll from before a reading that it has backed; the new witnesses' wait (scripted scenarios) | Unique |
| Closing nothing behind the fence; ignoring a closer that is ahead; naming the witnesses in a closing (scripted scenarios) | Saved |
| In an appeal: the locks; voting as the precedent says; no share after a waiver; no lock after a later vote (scripted scenarios) | Saved |
| Relaying precedents before an appeal's vote (scripted scenario) | It stays `unknown` |
| The trial before an epoch is waived; its last round (scripted scenarios) | Saved |

Scripted scenarios, under the same judge, are in `crates/adversary/tests`. `promises.rs` has 14 liars
with the honest split 8/8 and 2/14 (and the two readings that twins do get there without witnesses),
14 liars a metre high with 3 honest stations dead, and a signer killed between commitment and share.
`precedents.rs` has the failures that similar systems have had. In `forks.rs` twins and a partition try
for two successors, and for two rosters in one epoch. In `rigged_polls.rs` liars hide nominations and
elections during swaps: with no witnesses, with one that lies, and with four.

## Faults on real processes

Each scenario starts a basin from `target/release`, keeps it under client load (streams, polls, ranges
and bad requests, at liars' ports too), and injects faults. The [checker](../../checker/README.md), which
shares no code with Basin, then judges the recorded history against each promise whose conditions held.
Every scenario ends healed, and must then sign again and leave nothing `unknown`. Liars and victims are
those first in line to lead, and the liars' gauges read a metre high.

```sh
cargo build --release --workspace
scripts/python -m pytest checker       # the checker's own tests and the ci tier: 4.5 min on 32 cores
scripts/campaign --list
scripts/campaign full                  # 32 reaches of 30 at default settings; needs 32 idle cores
scripts/campaign long --seeds 5        # 30 stations at default settings: random storms, swaps
scripts/campaign 'disk-*' --seed 7     # by name; a failure keeps its history and logs
```

The `ci` tier uses reaches of 8 (Δ = 250 ms), and of 30 (Δ = 270 ms, 9 s epochs) where a case names 14
or 16. Partitions and full disks need `nft` and namespaces; without them those scenarios skip, except
when `CI=true`. A seed fixes the traces and the faults, but not the machine's timing.

| Scenarios | What is done, and what must follow |
|---|---|
| `kill-14-then-15` | signs with 14 dead, marks epochs missed with 15, resumes when one returns |
| `kill-all`, `kill-at-random`, `pauses` | `kill -9` and `SIGSTOP`, aimed at the moment of signing |
| `signer-killed` | with no station to spare, one dies between commitment and share and is asked again |
| `witnesses-lost`, `relays-lost` | one witness may go; streams resume without a gap |
| `cut-*` | nftables: a minority cut off (also one way), an even split, the witnesses cut off |
| `disk-*`, `shares-lost` | emptied, rolled back, torn, corrupted, full; nothing unsaved is served or stamped |
| `no-witnesses-*` | kills, a split and liars with `--witnesses 0` |
| `liars-*`, `14-mixed` | each strategy: no epoch missed, all exactly in range, and its attacks counted |
| `split-8-8`, `split-2-14` | 14 equivocators and the honest stations split: never two readings |
| `control-two-readings` | the 8/8 split without witnesses, where the liars *must* get two readings |
| `metre-high-3-dead` | 14 liars and 3 honest stations dead: missed, not guessed |
| `hoard-then-crash`, `flood-memory` | a hoarded reading survives; peak memory stays within twice the usual |
| `storm`, `long-storm*` | all these faults at random, overlapping, often past the limit |
| `swap-*`, `replace-all-*` | no epoch missed, and the last newcomer serves the first reading; also with old or empty disks afterwards, and with everybody killed mid-swap |
| `ordeal-*` | [fifteen minutes](#the-same-plan-on-one-machine) in which swaps and repairs meet kills, partitions and slow links; some fail |
| `share-lost-under-*` | among 13 liars, a lost share is replaced within 60 s, and then needed |

From outside, "no machine holds the key" cannot be seen. The checker sees that the key never changes,
that nothing is signed with fewer than 16 stations in touch, and that no nonce is used twice.

### Results

**No run had a wrong answer**: no second reading where one is promised, no level out of range, no
reading lost and no false `missed`. On machines that ran little else:

| Run | Commit | Result |
|---|---|---|
| `ci` tier, `basin-bad-dealer`, `replace-all-bad-dealer`, `replace-all-mixed`, and four more swaps and repairs among 14 liars | `c7b19f1` | all passed |
| Every `swap-*`, `share-lost-*` and `replace-all-*` | `53dc260` | all 22 passed |
| `replace-all-mixed`, seeds 2 to 7 | `c2e9b69` | all passed |
| `basin-flood`, `basin-bad-dealer`, `basin-mixed` and `basin-worst` | `b3a237c` | all passed |
| The full basin among 14 liars of each strategy, `mixed` and `worst` | `923a177` | all 12 passed |
| `basin-worst` | `6c5305c` | **failed** once in two runs: 34 epochs were missed. A reach that fell behind [never caught up](greedy-coordinators.md) |
| `full` tier, once | from `363a893` to `b86fa6e` | 13 of 15 passed; the other two are next |
| `basin-stall-signing` | `42bfced` | **failed**: in one reach the liars never attacked, because the saboteur was the coordinator itself. The liars were mended, and it passed at `a46be2a` |
| `basin-bad-dealer` | `b86fa6e` | **failed** one answer: a relay learned a new key 180 ms after the first tick. The relay was mended, and it passed at `a46be2a` |
| `long` tier, but for the next row | `76207ea`, `d7cc0b9` | all 27 passed on both |
| `replace-all-bad-dealer` | `76207ea` | **failed** one rule. All 30 swaps were in time and no epoch was missed; but before it knew the first roster, a relay said `unknown` of an earlier epoch. It now says 404 ([why](missed-and-unknown.md#before-there-is-a-key)) |
| `replace-all-bad-dealer` | `d7cc0b9` | passed, before that fix |

On a 32-core machine that was crowded with other work, these **failed**:

| Run | Commit | Result |
|---|---|---|
| `basin-worst` | `2bcbb4a` | 192 of 750 epochs missed or late; 5 stream events late |
| `basin-bad-dealer`, `basin-equivocate` | `2bcbb4a` | no reach had a key after 90 s |
| `replace-all-bad-dealer` | `af64a53` | the 12th swap took too long, and 61 epochs were missed |

- **A full basin that was short of CPU made no keys at all.** Stations repeated their questions to peers that were
  too busy to answer. They [no longer do](overload.md), and 960 on 8 shared cores were all signing after 24 s
  and, in another run, 63 s. With 14 `bad-dealer` liars in every reach it takes 60 s on 8 cores of its own, and still fails on 4.
- **The `equivocate` liars were at first too weak** to get a second reading even without witnesses, so the
  splits proved little. The control found that, and the liars were made stronger.

A timing failure on a busy machine proves little either way. The report's last line says whether the
recorder itself was stalled; that never excuses a failure, but it tells you to run it somewhere quiet.

## Power loss and partitions on separate machines

`kill -9` leaves the page cache, so it says nothing about syncing. For that, one reach ran at default
settings on 37 one-core virtual machines, 50 ms apart: 30 stations, 4 witnesses, a relay and two spares
for newcomers. A power cut there drops every write that was not synced, and closes no connection. Four
basins shared the machines and the faults, with their ticks 200 ms apart. The liars were first in line to
lead (the lone one was third), and read a metre high. Another machine followed every stream, and asked
each basin about 60 questions a second.

```sh
basin init river --reaches 1 --relays 1 --hosts hosts --traces traces   # and copy it to each host
basin up river --detach --host NAME --liars liars.json                  # on each, and after each cut
scripts/python -m basincheck record river/cluster.json history.jsonl --seconds 920
scripts/python -m basincheck judge river/cluster.json history.jsonl faults.jsonl
```

Swaps used `basin order`, as at real sites; the checker knows no swap of witnesses,
so a newcomer's faults were logged under its seat's first name. Power cuts need a hypervisor, so
[the script](#the-same-plan-on-one-machine) kills instead. In fifteen minutes:

- Power was cut to two leaders in turn, and five times to every machine. Before the first of those an honest
  station was down, so that the liars could hoard; after it, the liars stayed down for half a minute.
- The witnesses were split 2/2, the reach was halved, and the honest stations were split 8/8.
- Three stations and two witnesses were swapped (without witnesses, five stations). Each swap met a cut of
  all power, or a partition of almost half a minute, within 6 s of its order.
- A sixth swap was ordered while two honest stations were down, which left them without shares. As soon as it was
  in force, another honest station was swapped, and round trips took 0.5 to 1.2 s for the first 13 s of that.
- Disks were emptied: 14 stations' at once, and later an honest station's, a witness's and the relay's.
- Last, the reach was halved again, and healed onto 18 s of 3% loss and round trips of 1.6 to 3 s.
- The relay's clock was set 120 ms behind, and later as far ahead.

Besides the checker, a second judge that knows no excuses demanded every reading that any client had ever
been given, by liars too, from every honest station and the relay at the end. The table is that judge's.

| At `c7b19f1`, one run | Epochs | Signed | Lost | Falsely missed | Two readings | Outside the honest range | Owed on time, and late or missed |
|---|---|---|---|---|---|---|---|
| No liars | 183 | 153 | 0 | 0 | 0 | 0 | 0 of 113 |
| No witnesses, 1 `equivocate` | 183 | 158 | 0 | 0 | 0 | 0 | 0 of 128 |
| 14 `hoard` | 183 | 132 | 0 | 0 | 0 | 0 | **6 of 90** |
| 14 `mixed` and a lying witness | 183 | 139 | 0 | 0 | 0 | 0 | 0 of 91 |

The other epochs were marked missed. No key changed, no generation had two rosters, and nothing was `unknown`
at the end. Three readings that only liars had served came back about a second after a cut of all power, with the
liars still down. None of 6,082 answers asked for within 150 ms of a deadline called the epoch open, or `unknown` too soon.

**But the run failed.** It has not been repeated on separate machines since:

- **Among hoarders, one emptied disk held up every reading for 110 s.** The 15 honest stations with shares cannot sign
  alone. For 33 s without any other fault, every quick repair failed, and honest stations objected to the certain ones. A power
  cut and then the partition each came before a steady attempt could end, and the share came 19 s after the last fault.
  That made three of the six epochs late. The same repair took 13 s at `a46be2a`. The links and the other
  basins were timely, but the median station's worst delay of a report rose from 48 to 172 ms, while the liars spoiled 3,800 attempts
  to sign the overdue permits. It has since been [reproduced on one machine, and cut from 72 to 15 s there](repairs-in-time.md).
- **The other three were missed while a successor waited for its signature,** 14 to 20 s after a fault. Honest stations
  lacked shares of the old generation, and the new one was signed 6 and 7 s after its first tick. A successor now tries
  its own shares at that tick (`tests/handovers.rs`, `scripts/campaign swap-dead-under-hoard`).
- **The checker failed 121 answers on Saved.** Hoarders had served three readings, which honest stations could not finish
  until the next generation, up to 43 s after the tick. The checker was right. A station that has left now signs too, and
  a relay hands on what only liars have shown it ([how](spare-hearings.md)).
- **One swap of 28 took 78 s,** among `mixed` liars. That includes a partition of 29 s, and two stations were down for its last 23 s.
  The next slowest took 57 s.
- **12 stream events were recorded 8 to 806 ms late.** The recorder's one core was full, and it stalled at each of those three moments.

Without witnesses, 13 stations voted in an appeal after a power cut, and nothing there stayed `unknown` for more than 7 s
after a fault. No partition brought an appeal about, so a split between waivers and a permit has been seen only in the simulator.

**Earlier runs** lacked the last two swaps, the slow links and the skewed relay, and their partitions were shorter.

- **The first, at `cccb4cc`, failed.** A swap left two honest stations of the `hoard` basin without shares, every repair failed,
  and the next swap's successor stayed unsigned for 276 s, with every epoch missed. The emptied disks then took the key, and two hoarded
  readings with it. That was [reproduced on one machine and changed](starved-ceremonies.md), but what set it off is not known.
  Above, the second such swap took 36 s. The `mixed` basin also missed one epoch that was owed, took 70 s over one swap, and
  signed three readings 488 to 500 mm off while more than 14 were out.
- The second, at `42bfced`, missed one epoch that was owed among 14 `hoard` liars, as a lost share was being replaced.
- The third, at `a46be2a`, missed none. But 17 of 249,472 answers called an epoch open 1 to 33 ms after its deadline, on clocks
  that were behind the recorder's. A server now holds such an answer through an epoch's last 400 ms.
- **An outgoing station that is cut off during its swap may never learn of it,** and then keeps its old share.
  The command warned of it. Wipe such a disk.

Not tried here: pauses, old disks, stations' clocks that step, `retire`, and a newcomer that lies. That
these power cuts do find a missing sync was shown at `d7cc0b9`, where a basin whose `fsync` did nothing lost 63 readings.

### The same plan on one machine

```sh
taskset -c 0-9 scripts/campaign 'ordeal-*' --jobs 5 --keep evidence    # 17 minutes, as root
```

Five basins share ten cores and the faults, with `kill -9` for power cuts and no skewed clock. Peers are 50 ms apart, HTTP is not slowed, and each
basin answers 100 questions a second. `scenarios/ordeal.py` has the timetable, and `judge/ledger.py` is the second judge. A repair must take under 60 s.
A checker who had not written Basin fixed the plan before its first run. In the runs below the recorders had a higher priority than the restarted nodes.

**No reading was lost, doubled or falsely missed, and no key changed. But three basins of five failed,** at `b3a237c` and again at `53dc260`:

| Liars | Commit | Owed on time, and late or missed | The 7 swaps, s | Slowest repair, s | |
|---|---|---|---|--:|---|
| 14 `hoard` | `b3a237c` | 0 of 113 | 17 to 44 | 9 | passed |
| | `53dc260` | 0 of 113 | 20 to 44 | 10 | passed |
| No witnesses, 1 `equivocate` | `b3a237c` | 0 of 138 | 6 to 46 | 9 | passed |
| | `53dc260` | 0 of 138 | 6 to 46 | 9 | passed |
| 14 `mixed` and a lying witness | `b3a237c` | 0 of 113 | 14 to 43, and **66** | 9 | **failed** |
| | `53dc260` | **1 of 109** | 9 to 49 | 9 | **failed** |
| 13 `bad-dealer` | `b3a237c` | 0 of 115 | 29 to 52, **66** and **69** | **134** | **failed** |
| | `53dc260` | 0 of 115 | 29 to 45, **66** and **69** | **134** | **failed** |
| 14 `bad-dealer` | `b3a237c` | **17 of 108** | 30 to 49, **66** and **69** | **never** | **failed** |
| | `53dc260` | **17 of 108** | 30 to 49, **66** and **69** | **never** | **failed** |

- **The missed epoch was a generation's first,** 11 s after everything had restarted. Liars had the successor's signature up to 196 ms before the tick, and the
  honest stations 52 to 332 ms after it. They took in that epoch's reports up to 364 ms late, and decided nothing. The cores were 93% busy in that second, and five liars were as late.
  Whether the load or the hand-over is to blame is not known, and it is not fixed.
- **The swaps of 66 s include a partition of 29 s, and those of 69 s include 20 s with two honest stations down.** They broke the flat 60 s that the plan was
  written for. The checker now [stops a swap's clock](../../checker/README.md) while too few are in reach, and by that rule they pass.
- **The repair of 134 s** had 33 s before a kill of everything, and needs 34. The partition and the slow links followed, and the share came 39 s after the last fault.
- **Among 14 bad dealers the key was lost.** They never ask for new shares, so once their disks were emptied only the 16 honest stations held any. The next
  emptied disk left 15, and 24 epochs stayed `unknown` (26 in the first run). That is beyond what is promised, but the checker owes those epochs, so this scenario always fails.
- **The second judge failed two `mixed` readings, and then one,** that were 500 mm above the honest range. Two honest stations were down beside the 14 liars, so only the tolerance was promised.

**The very first run, also at `b3a237c`, failed in all five,** with 140 of 578 owed epochs late or missed and nothing lost or wrong. The rig's links were short of processor time,
and held packets for up to 1.7 s. They now run at real-time priority, and nothing else in the plan was changed. That run also found a pending swap
[blocking a rescue](repairs-in-time.md#two-ways-never-to-end) until the emptied disks took the key. It is mended, but neither later run came into that state.

Earlier scripts for this plan, which are lost, got no wrong answer either. At `e565b00` both basins of bad dealers failed: six swaps took up to 90 s, one repair 122 s, and another never ended.
At `923a177`, on a busy machine, swaps among 14 bad dealers took 64 to 189 s and the fifth never finished; an owed epoch was late there, and one among hoarders.
A later run had swaps of 65 to 124 s, one that never finished, and two owed epochs about 500 ms late. At `6c5305c` a shorter plan lost the key as above.

## Liars

`basin-liar` and the simulator run the same liars, from `crates/adversary/src/liar`.
`docs/threat-model.md` lists their attacks, and [the journal](../testing/liars.md) has the
four holes that they found, one of them a second reading. Each liar counts what it does, as
`basin_liar_*_total` on `/metrics`.

```sh
cargo test -p basin-adversary --test liars                   # simulated; each test demands its attack
scripts/campaign liars-equivocate liars-worst                # real processes
scripts/bench --liars 14 --strategy worst --pick leaders     # the liars are first in line to lead
```

Many attacks need a lying leader, and a leader that fails is deposed. So liars picked at random show
little after their first epochs. `worst` is not one of the strategies that `mixed` draws from: it is a
leader that forces the slow agreement, lying coordinators, and stallers with clean records, together.

## Fuzzing

```sh
cargo install --locked cargo-fuzz
scripts/fuzz 600                    # every target for ten minutes, a core each
scripts/fuzz 3600 station reach reach
```

The targets are in `crates/adversary/src/fuzz`, and their seeds are made by the product itself.
`cargo test` runs each on its seeds, and on every input in `fuzz/regressions`.

| Target | What it is given | Besides not panicking | Inputs |
|---|---|---|---|
| `wire` | a peer's message | it reads back as written | 39,718,150 |
| `values` | saved values, ceremony values, orders, keys | the same | 25,289,811 |
| `json` | what relays and dams are told | the same | 24,530,559 |
| `events` | server-sent events | the same events however the bytes are split | 19,239,169 |
| `trace` | a gauge's CSV | | 28,068,875 |
| `http` | requests to the API's router | no 500; every 4xx says why | 24,034,088 |
| `packets` | UDP without the peer's key; repair packets | nothing is delivered | 3,501,602 |
| `streams` | a connected member's QUIC streams and repairs, with losses | nothing oversized, or in another's name | 360,882 |
| `config` | every kind of configuration and key file | the error names the file | 4,532,829 |
| `store` | a damaged state directory | it invents nothing, and works afterwards | 127,838 |
| `archive` | a damaged archive | the same | 303,008 |
| `alerts` | a relay's saved alerts | the feed still warns of a flood, with no dead link or character that XML forbids | 685,003 |
| `station` | in a recorded live state: changed and invented messages, signed by everybody; clock steps; restarts | it never speaks twice in a slot, records a forgery or pins a second key | 1,188,087 |
| `witness` | the same | the same | 2,116,688 |
| `siege` | a few such moves by one station and one witness, over and over | its memory and disk stop growing within 1 MiB | 340,717 |
| `reach` | a simulated reach of 3 to 8, whose liars follow rules that the fuzzer writes; swaps, lost disks, storms | every promise that the simulator's judge demands | 63,526 |
| | | | **174,100,832** |

These add up many runs, each on the code of its day, and include corpora that were run again after a
rebuild. **Only 3,709,018 inputs reached a live machine**, 1,855,307 of them since successors are elected.
Each is some 200 messages with real signatures, or 2,500 for `reach`. So a core gets through
150 to 1,100 `station` or `witness` inputs a second, and 2 to 12 of `reach`. After ten minutes each, the last four
targets had run 98.6% of the lines of `crates/protocol` (before elections and trials were added).

**What it found.** The decoders never crashed. The live targets found:

- An overflow in the last term of all, which takes more liars than a reach bears. Fixed.
- In a ceremony, an origin's second value was dropped if it overtook the first. Honest members then
  disagreed, and one liar of three kept the key from being made in 90 s. QUIC keeps such messages in order,
  but the protocol must not count on that. Fixed.
- A late epoch, when a station lacked the share of a successor that was signed after the tick. That epoch is
  now also signed with the predecessor's shares.
- Epochs that stay `unknown` while a witness is silent.
  That cannot be helped, and the judge excuses just those epochs.
- Without witnesses, with three liars of seven and a partition, two honest stations waived an epoch and two took
  its permit. It stayed `unknown` after healing. Fixed, and scripted in `tests/appeals.rs`.

**The checks can fail.** With a safeguard taken out by hand, `witness` found a second stamp in 2,030
inputs, `siege` an unbounded docket in 14,288, and `reach` a reading out of range in 185. Earlier
versions of all three missed the same faults: see [the journal](../testing/fuzzing.md).

**Not covered.** Reading the code has found faults that the fuzzer missed: two overflows, a control character
in a saved alert, and the attacks in `tests/old_slots.rs`.
No live target has more than eight stations, and none can sign with the group key.
Only 8.4 million inputs of `wire` and 7.7 million of `values` are sure to date from after elections and trials, and none
from after appeals. Modbus and MQTT are their libraries' to parse.

## The limits of its key

- **Against liars who choke links or object falsely, the 60 s leave room for one failed attempt.** The next ends 20 s later.
  A steady attempt counts on an uplink of 5 Mbit/s that carries little else: liars
  who also fetch history as fast as they may have not been tried.
- **Liars who crowd one station's cellular downlink can hold a swap up for as long as they keep at it.** They keep their dealings from it, and make the last one bad.
  The honest stations' copies have 3.4 s to reach it. That is enough if the liars send it only bulk. If each also sends it 7 KB/s of well-formed
  urgent messages, its complaint is late and the steady attempt fails, though every reading is signed. Such a swap was not done in 62 s. That station's log says
  "a dealer sent this station a bad piece".
- **A station that loses its share while such an attempt is under way waits for two.** Lost as the first
  begins, the share is replaced in 54 s, plus the time that the station takes to start and catch up. If the first attempt's generation is
  signed more than an epoch after its tick, the second starts 10 s later, and the minute can be missed. [What would help](repairs-in-time.md#what-is-left).
- **A swap can take over a minute if more than 14 are out for part of it.** Against an objector, every kill of all stations or
  partition costs the steady attempt that it meets. Among 14 bad dealers, with two honest stations down for its first 20 s, a swap took 50 s,
  and [69 s](#the-same-plan-on-one-machine) when it was ordered at another moment.
- **A dogged attempt shares the uplink with the steady ones beside it.** Among 14 bad dealers, with two stations whose ceremony messages took a second,
  a simulated swap took 225 s on uplinks of 1.3 Mbit/s or more. On 1 Mbit/s it was not done in 520 s. With no liars, neither was one on 0.5 Mbit/s in 360 s.
- **A ceremony needs spare processor time.** With 120 stations on one core and a swap in each of their four reaches at once,
  a reach misses up to three epochs. If each has 14 `hoard` liars as well, half the swaps or more are not done in 90 s, and most epochs are
  missed meanwhile. With 90 on a core, none was missed. A station that is late in a steady attempt can still be
  left without a share, until the repair.
- The first generation cannot be rescued, because it has no ancestor. Found a reach with at least
  16 honest stations in touch with each other.
- A lost disk can cost the honest their quorum for good, if the liars, the stations without a share and the
  disks lost are more than 14. With 14 liars one disk is enough: the key then lasts only if they help to repair it.
- **With 24 earlier generations unerased, repairs and refreshes stop until `basin retire`; with 32, swaps do too.** Each station
  warns of it. Readings go on. Liars who keep pleading and never confirm get there in about nine minutes, so retire, and swap them out.
  Each unerased generation adds about half a kilobyte to every message that carries a successor.
- Do not order swap after swap while a living station lacks its share. Liars that offer shares and do not deal
  them cost a rescue up to an epoch for each unerased generation, or minutes if they also object. One that needs several of the stations that
  have left then waits for a dogged attempt, and so does one that needs any of them while a swap is pending.
- If the honest holders of every sharing are too few even with those that have left, as when one of those has been switched off,
  readings wait for a ceremony. Among 14 obstructing liars that can take more than the 30 s in which every outcome should be
  known, and a repair behind an unsigned successor more than 60 s. A reading that liars sign meanwhile reaches the stations
  only if a relay sees it, or somebody hands it in.
- Retiring old shares while fewer than 16 honest stations hold new ones hands the key to the liars.
  `basin retire` refuses when fewer than 16 *say* that they do, which is all that can be seen.
- Erasure overwrites a file. Flash may keep the old blocks, so encrypt the disks of stations that
  could be stolen.

## Swaps

```sh
cargo test -p basin-threshold -p basin-adversary   # cheating dealers, founding, swaps, faults
cargo test -p basin swaps                          # the commands, on real processes
# 730 swaps in storms, and every harm at every step; minutes each
cargo test --release -p basin-adversary --test succession_faults -- --ignored --nocapture
cargo test --release -p basin-adversary --test swap_times -- --ignored --nocapture   # the times below
cargo test --release -p basin-adversary --test obstructed_repairs -- --ignored --nocapture
scripts/safeguards threshold erasure               # two planted ceremonies, which must be caught
scripts/campaign 'swap-*' 'replace-all-*'          # 30 stations and 14 liars, under the checker
scripts/bench-history                              # a newcomer copies a year
```

At `63bfbae`, but for the two rows of `basin swap`, which are from `180efcd`:

| Run | Result |
|---|---|
| 730 swaps in storms; 6 stations, 2 liars of changing strategy | 812 generations under one key. 2,388 shares pooled: at most 2 of one sharing, where it takes 4 |
| A crash, a blackout, a partition and an old disk at every step of a swap | 304 cases without liars and 530 with two bad dealers. After each, the honest stations signed alone |

How long a swap of one of 30 stations takes, from the order until the new roster is in force. No epoch was missed in
the simulated runs, which count no processor time.

| Run | Result |
|---|---|
| All willing, ordered at 25 moments of an epoch; simulated local links | 3.95 to 8.90 s |
| The same on cellular links, 175 swaps | 4.05 to 9.11 s |
| `basin swap` from start to exit, on one machine, 8 times around the worst moment | 3.9 to 9.3 s; with four times more work than cores, 4.0 to 9.5 s |
| The same among 14 bad dealers, one of whom objects; 4 times, in a debug build | 34 to 38 s |
| 14 liars of each of the 13 strategies, local and cellular links; the outgoing station hostile or dead, the incoming one hostile, honest or dead | 4.8 to 34.8 s in 78 swaps |
| 14 liars who show one station 1 MB of values in the last moment of a round, for each round; cellular links, ordered at the worst moment | 34.5 s in every swap |
