# One liar who objects to everything

**The problem.** An objection voids a certain attempt, and nobody can tell a false one. That leaves the steady attempt, which started every 25 s
and is in force 29.5 s later. On paper that made 54.5 s. Given the trick, `bad-dealer` passed the minute (`tests/objections.rs`; 30 stations, simulated local links):

| From the order or the lost disk | Before | After |
|---|---|---|
| A swap ordered just after a start | 54.5 s, in the floods of `tests/swap_times.rs` | 39.6 s |
| The same during a steady repair | 53.6 s | 38.6 s |
| A dead newcomer, for whom the first steady attempt waits in vain | **64.1 s** | 49.1 s |
| A repair that recalls three stations which have left | 59.3 s | 44.3 s |
| A repair for a seat that owes for 8 | **69.5 s** | 29.5 to 39.5 s |

**Options.** Only the last was built.

| Option | Why not |
|---|---|
| Heed each station's objection once | There are 14 liars, and an honest station that has been choked must be heeded every time |
| Count the 25 s from the time in the order | A plea has no time that liars cannot choose, and an order signed offline is old already |
| **Start every 10 s, unless one is under way** (chosen) | |

Stations differ by a round on when they heard of a cause, so they might differ on whether an attempt is under way. The phase of keys settles that: it ends within 10 s,
and a station asks to go on only if it knows that all the honest have joined. After a bad network two groups could still keep out of step for ever, so a cause
that is a minute old may use only every third start. A swap's steady attempt ends a repair's, which no honest station would nominate any more.
A debtor's steady attempt starts 20 s before its pause ends, which brings no generation sooner than a quick one would.

**What the new times uncovered.** The tests of [starved ceremonies](starved-ceremonies.md) failed at once, and at first that looked like the change's fault.
But the old code failed too if the order came one to five epochs later: in 5 of 18 runs honest stations were left without shares, up to 14 of the 16, and one had no swap in 90 s.
A quick attempt had called its roll while their hellos were still in the queue, and the liars made up the quorum. A station that hears a hello after
its roll call now does not nominate that result. Of the same 18 runs one still leaves 6 stations without shares, in a steady attempt, where no objection counts.

**Not solved.** If all 14 liars send one more message as a steady attempt begins, at 15 ms a message, every attempt fails: the members announce that they lack
hellos which are in their queues, and are sent copies. The liar in the tests objects in the last phase, and alone.

**What a million epochs then found.** Attempts take turns among the sharings that a quorum offers, because liars
may offer what they will not deal. That cost one epoch while certain attempts still worked. Against an objector it cost
the steady attempt, 30 s, and where the turns fell in step with the sources, every one. It took two swaps of
honest stations in a row to show, and every test had made one. A steady swap now deals from the newest sharing.
A steady *repair* may be a rescue, and [takes turns only after failures](repairs-in-time.md).
