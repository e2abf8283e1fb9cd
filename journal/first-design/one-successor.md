# How does a generation get only one successor?

**The first design** decided, stamped and signed a successor like a reading, in one epoch's slot. If
the slot was proved missed, the next attempt went ahead.

**The problem.** A reading is decided by every honest station, early. A successor is decided by those
who have heard enough confirmations, and liars choose who that is, and when the quorum reaches each
witness. A review from that angle found three faults, none of which the random storms had met:

- Witnesses split two to one, with the fourth dead, held back every later reading. I had them pass a
  successor on to each other, which cured that on a timely network only.
- Stations dropped the shares of a successor that was given up, but remembered everybody's confirmation.
  Shown that successor signed, they erased the old shares too, and held none. Erasure now counts only a
  second confirmation, sent after the signature is known.
- A successor that was signed after its first tick cost an epoch. Its stations now start before it is signed.

A fourth could not be patched. "Proved missed" meant two closings, one of which may be a lie, and the
word of 16 stations, 14 of which may be. For a reading that risks a false `missed`. For a successor it
risks a second one, and the two halves of the reach never meet again.

**Options.** These were argued; only the last was built.

1. *Let forks heal: the later successor wins.* It is the only one that also survives a lying witness plus
   a lost disk. But a station may have erased the shares of the branch that wins later, and then the key is
   gone. Every repair of that needed another, and a swap of witnesses needed a scheme of its own.
2. *One Dolev-Strong among the stations on whether there is a permit.* Exact on a timely network, whatever
   the witnesses do. On a bad one it can refuse a permit that the witnesses can never take back.
3. *Two phases among the witnesses, as in PBFT.* Exact on any network with one liar among them. It says
   nothing when all four lie or there are none, and uniqueness is promised there too.
4. *Both, and never give up* (chosen). The stations' agreement goes *between* the witnesses' two phases, so
   it can refuse only what is not yet binding. Whoever has seen the second quorum of stations is locked, and
   that successor is put to every later epoch's poll until it is signed. Without witnesses the stations
   play their part, in the same code. The argument is at the top of `crates/protocol/src/election/mod.rs`.

With nothing to give up, successions left the machinery for missed epochs altogether: no closings, no
waivers, no asking about slots, no witnesses passing things on, and no readings held back except
across a swap of witnesses.

**What it costs.**

- The stations' 15 rounds must end before the tick, so a ceremony must be done 1.55 s into the epoch,
  where it had until 3.8 s. A swap that just misses a poll takes up to 9.7 s, where it took 8.1 s.
- A successor that needs a second poll keeps its first date, because the date is under its signature. The
  old generation may have signed a few readings after that date, so its permits stay good.
- Unsigned shares are no longer dropped on proof that their attempt failed. The last 32 are kept.

**What a second reader then found.** The fence between two rosters was only at the witnesses, so a reach
without them could still get two readings across a swap. An incoming witness closed epochs from before it
knew its seat. And I had shortened the rounds to fit a short period, which voids the agreement, where
only the spare time needed to shrink.

It also found that an incoming witness was greeted by nobody until it was seated. If the signature came
after the tick it sat that epoch out, which with one witness dead lost the epoch. Stations now greet it.

**Liars that rig polls** lost epochs in all four runs of four swaps with 14 of them on cellular links
(`tests/rigged_polls.rs`), and none in small reaches. A relay held the whole successor: 5.5 KB to 15
stations is 130 ms of uplink, before a hop of 60, in a round of 150. One honest station missed it, so only
the liars could complete the election, and they showed it just before a later tick. Rounds of 2Δ do not fit
the period. Instead a station says which nomination it has from a teller, relays to it leave that out, and
the tellers get 3Δ for their seconds where they had one. The same 16 swaps then lost no epoch.

That was not all: `late-reveal` and `worst` still lost the new roster's first epoch in 4 of 9 swaps. Every
station passed the signed successor on to all, just before the tick, and its report queued behind those
110 KB. They now travel as bulk, and a nomination that is left over waits until the reports are out. The test
has 32 swaps since, and loses no epoch.

With four lying witnesses, 2 of 1,000 seeds gave two first rosters. Founders whose clocks straddled a tick
made a key together, though only some could speak in that epoch's poll. A founder now waits until it can.

**Not solved, and not solvable.** Let witnesses A, B and a liar stamp a successor. A loses its disk, and B is
cut off. To A and C that is a reach in which B has died and nothing was ever stamped, and they must go on.

## A late election

A poll on a bad network can leave an election that only liars hold, or that the honest complete just after the
tick. When it comes to light the network may be sound again, and an epoch that is owed on time was missed (seed 1568
at `7bf4da0`, with witnesses; seed 300005 with `--witnesses 0 --weather storm` at `62b5505`). The traces show that
this is four faults. `tests/late_elections.rs` has cases for each.

1. **All hear of it just after the tick.** They had begun the epoch under the old roster, signed the successor at once, and
   so ended their own agreement. A station now gives no share for a successor that it heard of in the open epoch until that
   epoch's reading is signed, or the next tick. So does a newcomer. I had exempted it, but in a reach of odd size the liars
   need no other share of the successor, and in the test it gave four.
2. **One station holds the lock** (seed 1568). It showed it at the very moment at which the others nominated a newer result, so
   that poll was wasted. All were locked by then, the witnesses had restarted and could not stamp the old election, and the
   next reading waited for another poll. New results are now nominated 2Δ later, when the locks have arrived and been passed on.
3. **Some know at the tick and some do not** (seed 4408). Neither roster then has its quorum. Liars who hid an election could
   bring this about on purpose, by showing it 10 ms before a tick.
4. **The tellers change** (seed 24721 at `e565b00`). I had filed this under the third, but all stations knew in good time.
   They had backed that epoch's reading, so they fenced off the next and withheld their stamps until the one after,
   for the sake of an incoming teller whose clock is behind. That cost an epoch at each of the 13 moments that the test tries.

### An old election binds after the next poll

Any fixed moment after which a station puts an election off can be straddled, so some agreement is needed, and the
poll is one. An old election that comes before the locks have been shown binds at the next tick, as it always did. One
that comes later is shown and nominated at once, but binds, is stamped and gets shares an epoch later. Liars can still straddle that
moment. But then everybody has the lock before a new result may be nominated, so the poll elects it afresh, and that binds all at once.

- *Let the old roster go on until the successor has a permit,* or *put off every old election.* One honest station may have seen it
  in time and changed over, and lying witnesses could then keep both rosters going. With the chosen rule its lock binds the rest as soon as before.
- *Let a station change over to the new roster's agreement shortly after the tick.* It must have kept every
  message, and the boundary only moves.
- *Relay an old election without any seconds.* That would need no teller at all, and is the one to try next. It is a second broadcast
  of 5.5 KB values, where the first barely fits.

### New tellers wait, in place of the old

| Option | Why not |
|---|---|
| Stamp an epoch sooner, and change nothing else | Unique would then need two tellers' clocks to be right within a moment, where it allows an epoch |
| Date the successor anew in each poll | A generation could have two signed rosters |
| Let only the tellers that stay back the epoch in between | It needs all of them to work, and a third kind of stamp |

So the old tellers stamp at the tick, and the margin has moved to the other side: a new teller does not back the epoch in
which it learns of the signature. Alone that would cost the same epoch. But the permit's stamps name the poll, after which no stamper
backed anything, and whoever is shown them may start at once, whatever its clock says (`election/clearance.rs`). That is
three signatures to four witnesses, and only in a swap of a witness.

My first version had two holes. A station that held the permit did not nominate, so a hidden *permit* could still part the stations. And a witness
never stamped an old election that changes the witnesses, though the stations had seen it in time and were waiting (seed 216). It now does
so once locks are shown, if it has backed no reading since.

Putting old elections off also hid three planted faults from `scripts/safeguards`, whose scenes showed the election too late to be stamped.
The scenes now have further cases, and catch all three again.

### What a third reader found

- **A fence fell with its lock.** A witness stamped a swap of witnesses, and was shown only the generation after it, just before that one's
  first tick. It dropped the lock as spent, took the old roster to be in force, and stamped its reading: two readings, with one lying
  witness. A teller now backs nothing of a generation whose successor it has skipped. This was as old as the fence.
- **The newcomer was bound an epoch late.** Stations that were shown a hidden election just in time passed it on to the newcomer just too late.
  The next poll bound them no sooner, so they did not pass that on, and with the liars silent the epoch was lost. They now pass on every
  election. The simulator's judge cannot find this, for it counts a newcomer as out until it is seated.
- **Closings crossed the fence,** which gave [a false `missed`](missed-and-unknown.md). And a lost disk takes the fence with it, which
  cannot be helped, but was missing from the stated limits.

### What is left

Both mends count on the next poll. Tellers without an honest, working majority can refuse it, and then liars who hid an election
can still start some stations under each roster. That costs the epoch, and by my reading, untested, lying witnesses could get a reading from each.
It takes a poll on a bad network first. And if honest stations themselves disagree about a poll, the epoch right after it can be lost.
One case is worse than before: where the tellers change, and the stations are bound but only a further poll can give the permit, that
poll's own epoch is now missed. It used to have the last half second.
