# What a relay believes, and whom it listens to

**The problem.** A relay speaks plain HTTP to servers that may lie. In the first design only readings, rosters and scorecards proved
themselves. For the key and for `missed` the relay followed all 30 stations and 4 witnesses, and counted attestations that they signed:
fifteen stations, or a majority of the witnesses. It also handed stations the readings that only liars seemed to have.

**Now everything proves itself**, and stations may be out of reach. So the relay follows the witnesses alone, and the attestations, their
tally and the handing on are gone. Witnesses keep at a permit until it is signed (S4), which is what makes a hoarded reading appear.

**Every source has loops of its own.** History used to be asked of one source, then two more, then four, with the last helpful one first.
A liar that answered truly, but just inside the interval, could stay first and set the pace. Now each source is asked for whatever is
lacking, and no request waits for another source's. Sources start at different places in a long history, so they share it. The price: a
gap of under 1,000 epochs is fetched from all of them at once, 220 KB each at most, and so is the end of a long one.

One run each with the tests' stand-in witnesses, on loopback and four shared cores: a new relay copied 100,000 epochs and their pages in 3.1 s
from four honest witnesses, in 6.1 s from one with three silent, and in 5.8 s from one beside a forger, an endless answerer and one that
held every answer for 2.5 s. A fresh reading then reached a subscriber in under 2.4 ms in all three (ten readings each).

**The proof of `missed` travels in the stream's event**, for those who ask. Fetching it would cost a round trip out of the 750 ms after
which the relay must say `unknown`. The same stream brings amendments and the proof of the key, ahead of what depends on them, so nothing
is polled while all is well but a page that has come due.

**A witness that has left is dropped only once its stream is past the rosters.** It may be the only one that can lead a relay with an old
charter to the present witnesses.

**A signed epoch behind an unknown one.** Streams are in epoch order, and may hold an epoch until 1 s
after its deadline. Waiting out that second would make a fresh reading up to a second late whenever
the one before is in doubt, which is just when liars are at work. So a stream says `unknown` as soon
as a later epoch is signed. The price: a client sometimes has to ask again for an epoch whose
`missed` was moments away.

**What is left open.**

- A relay that has not heard of the removal of a quorum of its witnesses can be told a false `missed` by them, and a false key if it has
  pinned none. It cannot be given a false reading under a pinned key, and a true reading replaces the false mark and raises an alarm.
- A server does not know its relays from strangers. A flood from more addresses than it has streams can keep a relay from connecting.
