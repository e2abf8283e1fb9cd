# Bug 95: a dead witness is not replaced while most stations are out

**Found by** a tester of the operator's tools.

**How it showed.** With 4 of 7 stations and w1 dead, `swap --out w1 --in w5` gave up after 650 s, and did not say why. Its first roster was in force, and epochs were still settled as `missed`.
No other roster could be signed, and the reach needed all four living witnesses. Once the stations were back, the same command took 4 s. With 3 of 7 dead, the swap took 19 s.

**Cause.** As read from the code: the next roster waits for a record under the new witnesses (R4). That takes the newcomer's vote, and a witness with an empty disk votes on the log only once a threshold of stations has answered it (C5).

**Open.** No fix has been tried yet. That wait is what keeps emptied witnesses from forking the log ([bug 65](bug-65-forked-log.md)), so it cannot just go. `swap` could refuse to begin unless a recent epoch was signed.
For now it says that new witnesses wait for the stations, and `docs/keys.md` says to bring those back first.

**Test.** `r4_a_dead_witness_is_replaced_while_most_stations_are_out` is expected to fail.
