# How the authority's commands keep their side of the protocol

**The problem.** In the first design the stations voted on an order, so a careless authority could do little harm: a second
order for one generation simply lost. Now a roster holds because the authority signed it. Two rosters of one generation would
split a reach, and one signed before its predecessor is settled could let two quorums of witnesses miss each other.

**The file of rosters is the only state.** A command locks the charter, reads the rosters beside it, and appends what it signs
before anybody else sees it. How far a swap has come is read from those rosters, so running it again is the whole of recovery.
A file of pending work was not needed, and could have disagreed with them. The price is that nothing signed can be taken back.

**Asking is also delivering.** Every wait is the same loop: ask each witness for its report, and hand one that is behind the next
roster that it lacks. So there is no separate retry for restarts or partitions.

**Whom to believe.** At first, any two witnesses of four. But their answers come over plain HTTP, so now whatever has a proof is checked: the log's newest
record for the sharings and erasures, and the stations' own signatures for confirmations. A reading names no roster, so it takes a record or a `missed` to show that a quorum knows one.
Every roster leads to a record within seconds, and a reach that cannot make one misses epochs. The price: if the log is stuck and readings go on, only one more roster can be signed.
That a station is in touch has no proof, and takes two witnesses. "There is no complaint" is different, since a liar and an honest witness that was
cut off would make two. That takes a quorum. A first draft also wanted a quorum to answer before it signed anything. It was
dropped because it forbids the one order that helps when two witnesses have changed address.

**`retire` keeps only a sharing of the present stations.** The newest sharing that is a minute old may well be one that the
leaver still holds. Keeping it would report success with the stolen share still good, so `retire` waits for a later one.

**An offline authority cannot ask.** At first it took the operator's word for the generation in force, and `order send` checked before it showed the roster to anybody.
That was too late: the date was fixed by then, and could lie before the roster ahead of it had taken hold. Nor can `send` refuse a late order, for no other may take its place.
So the same proofs travel to the signer as a receipt, and also show it a slow clock. A roster that is dated rightly and delivered late is safe, and costs an epoch at most.
It dates its rosters ten minutes ahead, to allow for the walk.

**A Δ that is too long** is refused if the slowest agreement would outlast the period, and warned of where `init` warns. A shorter one is never refused.

**What it costs.** A witness's swap is two rosters: see [witness-swaps](witness-swaps.md).

**What it does not prevent.** Two copies of the authority's key and file, used at the same moment, can still sign two rosters.
A command first asks the witnesses for rosters that it lacks, which covers copies that are merely old.
