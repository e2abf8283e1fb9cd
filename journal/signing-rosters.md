# How the authority's commands keep their side of the protocol

**The problem.** In the first design the stations voted on an order, so a careless authority could do little harm: a second
order for one generation simply lost. Now a roster holds because the authority signed it. Two rosters of one generation would
split a reach, and one signed before its predecessor is settled could let two quorums of witnesses miss each other.

**The file of rosters is the only state.** A command locks the charter, reads the rosters beside it, and appends what it signs
before anybody else sees it. How far a swap has come is read from those rosters, so running it again is the whole of recovery.
A file of pending work was not needed, and could have disagreed with them. The price is that nothing signed can be taken back.

**Asking is also delivering.** Every wait is the same loop: ask each witness for its report, and hand one that is behind the next
roster that it lacks. So there is no separate retry for restarts or partitions.

**Whom to believe.** Two witnesses of four include an honest one, which is enough for anything that a witness has seen proved:
a settled epoch, a confirmation, an erasure. "There is no complaint" is different, since a liar and an honest witness that was
cut off would make two. That takes a quorum. A first draft also wanted a quorum to answer before it signed anything. It was
dropped because it forbids the one order that helps when two witnesses have changed address.

**`retire` keeps only a sharing of the present stations.** The newest sharing that is a minute old may well be one that the
leaver still holds. Keeping it would report success with the stolen share still good, so `retire` waits for a later one.

**An offline authority cannot ask.** It takes the operator's word for the generation in force, and `order send` checks with the
witnesses before it shows the roster to anybody. It dates its rosters ten minutes ahead, to allow for the walk.

**What it costs.** A witness's swap is two rosters, each dated two ticks ahead, so it takes three to four periods: 20.4 s
in one run with 30 stations on loopback, after a station's swap of 8.7 s. Dating the second
one tick ahead would save 5 s, and leave it less than a period to reach everybody. That was not done.

**What it does not prevent.** Two copies of the authority's key and file, used at the same moment, can still sign two rosters.
A command first asks the witnesses for rosters that it lacks, which covers copies that are merely old.
