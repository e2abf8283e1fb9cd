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

**Left.** One failed certain attempt makes an obstructed swap take 60 s or more. Overlapping them
would halve the wait, and double the cost that liars can impose.
