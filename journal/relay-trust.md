# What a relay believes, and whom it listens to

**The problem.** A relay speaks plain HTTP to 30 stations, of which 14 may lie, and to 4 witnesses.
A reading proves itself. A key, a missed epoch and silence do not.

**Whom to follow.** Fifteen streams always include an honest station, but perhaps a dead one, and
replacing it takes a timeout during which readings are late. So the relay follows every station and
witness. That needs no choosing and no failover, and the reading comes from whichever station has it
first, which saves a hop. It costs each station one event, about 230 bytes, an epoch for each relay.
Rosters travel on the same streams, so nothing is polled while all is well.

**Missed.** Counting unsigned `missed` answers would let anyone on the relay's network path forge
fifteen of them. Stations and witnesses therefore sign an *attestation* with their identity key. It
holds only statements that stay true, so it needs no nonce. Fifteen stations suffice, or a majority
of the witnesses, so a relay still says `missed` when most stations are dead. Only the roster in force
counts. The key is pinned the same way, on the word of fifteen founders; witnesses cannot pin it.

**A signed epoch behind an unknown one.** Streams are in epoch order, and may hold an epoch until 1 s
after its deadline. Waiting out that second would make a fresh reading up to a second late whenever
the one before is in doubt, which is just when liars are at work. So a stream says `unknown` as soon
as a later epoch is signed. The price: a client sometimes has to ask again for an epoch whose
`missed` was moments away.

**What only liars have** is [handed to the other stations](spare-hearings.md).

**History** is asked of one source, then two more, then four, at fixed intervals and without
cancelling the earlier ones. Fourteen silent sources cost four intervals, once: the source that
helped is asked first the next time.

**What is left open.**

- A relay that was away until fifteen stations of its pinned roster had left *and* been captured,
  and that can reach nobody who knows a newer roster, can be told a false `missed`. It cannot be
  given a false reading, and a true reading replaces the false mark and raises an alarm.
- A new relay cannot learn the key once most founders have left. The operator must put it in
  `pin_dir`.
- A station has room for 96 streams, shared evenly among addresses, and does not know its relays
  from strangers. A flood from more addresses than that can keep a relay from connecting, so a
  station's HTTP port should be open only to relays, dams and operators.
