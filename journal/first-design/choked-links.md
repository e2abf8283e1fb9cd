# A swap within a minute, when liars choke the links

**The problem.** Dolev-Strong assumes that a relay arrives within a round. Liars who show their dealings to one
station only make it owe 1 MB, where a round of a 5 Mbit/s link carries 190 KB. Every certain attempt then failed, and
the swap waited for a dogged one: 240 s in the simulator. Liars who confirmed the spoiled results did worse, and left
that station without a share. There is a cheaper flood too: liars who say that they hold nothing are sent every
dealing by every station.

**Options.** All but the last were only worked out on paper.

| Option | Why not |
|---|---|
| Relay digests, and fetch the dealings apart | The chains alone are 440 KB a phase, and the dealings must still arrive |
| Bar an origin that was caught revealing late | A bar needs an agreement, which is what fails. The victim cannot tell that it was singled out |
| Gossip who lacks what, certify a set of excluded dealers, and agree on the best certificate | Its rounds are small, but every attempt is an epoch longer. A peer may rightly lack 14 values, so 1 MB stays in each of two phases, and with an attempt every 5 s the worst case still fills the link |
| Rounds as long as the flood | 51 rounds of 2 s |
| **Stoppage time in one attempt at a time, and a safe way out of the others** (chosen) | |

The bytes cannot be avoided without erasure codes, but each is owed only once. So a *steady* attempt stops its
broadcast's clock for the airtime of each value that it accepts (`ceremony/stoppage.rs` has the argument). That adds 10 s to 15, and it holds only
if no other attempt floods the link meanwhile. Certain attempts stay, since they are quicker against every other attack.
A station that cannot send in time *objects*, and nobody nominates that result (`keeper/traffic.rs`).

Two details came from asking what a liar could do with each rule. Whoever hears an objection must still finish the attempt,
or a liar could talk one station out of its share. And a liar's word on what it holds cannot be waited for, or it
would call for its copies after the stoppage for them had run out.

**Measured** (`tests/swap_times.rs`; cellular links, ordered just after a steady attempt has started). The liars ask everybody
for everything, confirm to each station whatever it confirms, and show one station their dealings, the longest complaints and second
values in the last 5 ms of a round. It passed on 0.84 to 1.01 MB in one phase. For each of the 14 rounds and two seeds the swap took
54.5 s, no epoch was missed, and every honest station had its share. The older script, which took 240 s, takes 40.
So it went in six more swaps, in which the liars also played `worst`, `late-reveal` or `flood`.

Both halves are needed. With no stoppage for values, the steady attempt left an honest station without a share. With objections
ignored, a certain attempt that its victim had given up was elected after 19.5 s. The first script did not show that, because its
liars flooded every station and all of them stopped sending; hence the discreet one.

**What I missed at first.** A new generation voids the attempts under way. A liar who pleaded for a share just before the order had
a repair elected in the middle of the swap's steady attempt, and the swap passed its minute. Stations that know of an order now
stand behind no slow repair.

**What it costs.**

- One liar who objects to everything makes a swap or repair wait for a steady attempt on any link ([how long](false-objections.md)). Before, only a slow link could be held up, but for minutes.
- The flood has been played in the simulator only, whose uplink is one queue. The real transport serves its peers in turn.
- There is no second try within the minute.
- Ten swaps among 14 bad dealers took 20 to 29 s as before, and cost a station 1.8 to 2.5 MB where it was 1.4 to 2.2, with the quick attempts' repair packets.
