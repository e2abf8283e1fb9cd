# Key ceremonies: try it unagreed first

**The problem.** Keys, dealings and complaints must look the same to all honest stations. Three
Dolev-Strong broadcasts do that, but take 51 rounds: 15 s at 2Δ a round. A willing reach must swap in
under 10 s, and a lost share should be back within two epochs, even while stations are dead.

**Options.**

- *Dolev-Strong that stops early when all 30 confirm.* A dead station, the usual reason for a swap,
  would force the full length. And liars can complete the certificate for some stations only, which
  takes another agreement to sort out. Not built.
- *A quick attempt with no agreement at all* (chosen). A station proposes the result only if everybody
  it heard announce a key has confirmed the same one. On a timely network that includes every honest
  station, which is all that Dolev-Strong was for. If liars split it, the slot is missed, and the
  witnesses already make that safe. Silence does not spoil it; only an active liar does.

**Measured** on real processes, 30 stations, on a machine shared with compilers
(`scripts/campaign replace-all-mixed replace-all-bad-dealer`): with 14 `mixed` liars, 30 swaps took 4.5
to 12.1 s, median 5.2. With 14 `bad-dealer` liars, who spoil every quick attempt, about 40 s each. In
the simulator on cellular links, 20 of 24 swaps succeeded at the first quick attempt, the rest at the second.

The `mixed` run missed no epoch. **The `bad-dealer` run failed:** all 30 swaps were done in 38 to 41 s,
but 2 of 245 epochs were missed. Those were the seconds in which I started four more basins and a
build beside it; the checker's own recorder stalled for 541 ms then, over three times Δ. An earlier
run ended when the disk filled. It has not been run on a quiet machine. `swap-under-*` (two swaps under
each of 12 strategies) passed but for `silent`, which missed 2 epochs while a benchmark was writing
460 MB to the same disk and every station blocked for over a second; it then passed with four seeds.

**What failed.**

- *Founding livelocked.* Each reach retried the whole ceremony every epoch, within a 2 s window. With
  960 stations starting at once that was the very load that made it fail: 49 s to the first keys in
  one run, and none in 90 s in others. Now hellos say whether a station wants to go on, so that a
  postponed attempt costs 30 small messages; only 16 stations deal; founders may take five epochs
  over one ceremony; and a confirmed key is proposed again in later slots. All 960 keys were then
  pinned 10 s after `up`, on 16 cores. The transport's handshakes were mended in the same hour, so
  the gain is not this change's alone. On a machine starved by other work founding can still fail.
- *Bad dealers on cellular links blocked the key for ever.* A second dealing shown to one station at
  the last moment makes it pass on 3 KB to 15 peers; four of them overran a 300 ms round at 5 Mbit/s.
  Second dealings now travel as digests, and that run has its key after 40 s. The worst burst (worked out:
  about 850 KB) still does not fit, hence a third pace with rounds six times as long. I did not find
  a way to shrink it enough: the signature chains alone are 420 KB.
- *A station whose clock was 30 ms behind lost its share.* With false confirmations the others had
  the generation signed before its last round ended, and it dropped the attempt on hearing so. A
  random storm found this. Proposals now wait one Δ, and a station that is later still finishes the attempt.

## Overlapping the certain attempts

An attempt of 15 s made a swap of 40. Attempts began every 20 s and only for a cause that a quick one had
already failed on, so a swap ordered right after another waited out a whole stride. One failure made it 60
or more, and no repair could beat the 30 s in which every outcome must be known.

| Option | Among 14 bad dealers | Why not |
|---|---|---|
| Every 20 s | 38 to 41 s on real processes; 20 s more for each failure | the limit is 60 |
| Start from the time in the order | not built | no help to a repair, nor to an order signed offline |
| Start in any epoch, but only when idle | not built | two groups of honest stations can stay out of step for ever, each kept busy by the liars |
| **Start in every epoch** (chosen) | 20 to 29.5 s on simulated cellular links, 10 swaps; 5 s more for each failure | |

Those swaps took 19 to 23 s before successors were elected, which closes each slot 2 s sooner.
A station sent 1.4 to 2.2 MB during such a swap, readings included (`obstructed_swaps_on_cellular_links`).
Founders keep the old stride, since their trouble is load. Overlap had one consequence that I nearly
missed: a quick result used to stand back for any slower attempt planned for its slot, which now is
always. It stands back only while that attempt can still succeed.

The election also left a willing swap no margin under 10 s: 9.8 s by the command line. Stations used to
set an attempt up a round early, to hear peers whose clocks were ahead. They now keep such hellos and
decide at the start, which made it 9.56 s. On cellular links a quick attempt usually misses the first poll,
600 ms after its start. I guessed that the certain attempt's burst was in its way, but moving that by half a
round changed little: 2 of 10 under 10 s, against 1.

Values are now passed on only to a member that has said what it holds. Before, one whose word was late or
absent was sent everything by everybody.

**The flood.** I had thought that it took last-moment chains. It does not: liars need only
show their dealings to one station, which then owes 14 dealings to every peer. Simulated at 5 Mbit/s, that
swap took 240 s. It was [solved later](choked-links.md), with the second of these ideas.
What I considered at the time:

- *Stop relaying a dealer that equivocates, or send digests.* This attack equivocates nowhere, and a
  holder needs the dealing itself.
- *Stoppage time:* a station's broadcast clock stands still for the airtime of each value that it accepts.
  I believe this sound, and it would add about 8 s to an attempt, not 107. But floods in overlapping
  attempts earn no time in each other, so it means one attempt at a time: 53 s at worst, and no room for a failure.
- *Agree on the best of some certified sets of dealers,* which relays one chain a round. Certifying that
  every honest station has a set needs the same relays again.
