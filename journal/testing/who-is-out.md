# Only injected faults put a station out

**The problem.** Fourteen liars stripped honest stations of their shares on a timely network, 26 epochs were late,
and the simulator's judge found no breach. It took the protocol's own troubles for bad weather, in four ways:

| It counted | Which liars control, by | Now |
|---|---|---|
| A station that said it was behind, if there had been any fault anywhere in the last 70 s | withholding one message, which was noted as a fault | Only links between honest nodes have faults, and only a fault of that station since its last share explains its lack |
| A station that took no sample | keeping it from its work | Only a sensor that the scenario killed |
| A message that waited for the uplink or for a connection, or whose repair found no room | making honest stations talk | That time is taken off |
| The founders' first start | striking in the first minute | It is no fault |

A run also ended with the liars still signing, which hid a key that only they could use. Now they leave.

**The option not taken** was to ignore a node's word altogether, and count it out for a fixed minute after each of its faults.
That is simpler, but excuses more: most restarts cost two epochs. So the word is kept, and can only end an outage.

**The evidence.** With the protocol's fix (`8f736df`) taken out again, the judge reports every late epoch of that attack: 26 and 26 on
local links, 26 and 25 on cellular ones. The lasting test, `tests/outages.rs`, plants the weakness instead, so it outlives any fix.

**Wrong guesses.**

- With only the messages' own queueing taken off, the cellular runs still had no breach. Repair packets wait for an idle uplink
  too, and about 60 links a run were late for that reason alone. With 14 liars, one such link excuses the epoch.
- I dated a station's last share by the reach's roster. But one that is cut off through two swaps goes on believing in the old
  roster, and `tests/rescues.rs` raised a false alarm. It is now dated by the roster that the station knew.

**What is left.** Either end of a cut link may blame it for a missing share, so liars who strip a station within a minute of a
partition are excused. The queues of the radios in `basin-links` count as the network's delay; no seeded run has radios.

**`plead`** is that attack as a strategy. Before the fix it stripped a station in nearly every generation of a reach of 30 on cellular
links. It stripped none on local links with clocks 30 ms apart, which spoil its aim, nor in reaches of 8, where an honest coordinator
signs the successor before the gang can time it.

**It still found two breaches at `529aefa`,** outside the seeds that `scripts/test` runs. Neither made an epoch late.

- `basin-sim run --seeds 7 --stations 30 --witnesses 4 --liars 14 --lying-witnesses 0 --liars-lead true --lie plead --links cellular --weather fair --epochs 20`
  fails in seeds 2, 3 and 5. In seed 3, from the 19th generation on, liars strip a station again. Each unerased generation makes a successor longer (11.7 KB by then), all
  stations pass it on at once, and the plea waits behind that in the bulk lane: it reached the victim over half a second late, and the victim missed the ceremony.
  A new plea is now passed on in the urgent lane, and those seeds pass. A successor long enough to hold up that lane too would bring it back.
- `basin-sim replay 72 --lie plead`: once liars have run up 24 unerased generations, repairs stop until the operator retires them. So a station that lost its disk
  just then gets no share. That is a [stated limit](../first-design/first-design-testing.md#the-limits-of-its-key) and is **not mended**, but the judge does not excuse it.
