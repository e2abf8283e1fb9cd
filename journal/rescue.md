# When liars confirm a generation that the honest cannot use

**The problem.** A successor needs 16 confirmations, and 14 may be lies. If one honest station
crashes during the ceremony, 15 honest stations hold the new shares. The liars can then stop the
reach for good, by refusing to sign or deal. Not erasing the old shares is only half the answer:
something must deal from them again.

**Three tries,** each broken by the simulator.

1. *Deal from the previous sharing when nothing has been signed for four epochs.* Crashing a station at
   each step of an obstructed swap showed two holes. Liars that go on signing but will not deal never
   trip it, and leave the station shareless. And if the outgoing station was honest, the old
   generation too has only 15 honest holders left in the roster.
2. *Also when a plea is a minute old, and recall the outgoing station as a dealer.* Storms then made
   three crippled generations in a row, which pushed the last sound one off a list of two.
3. *Keep the newest three and the oldest that is not known to be ended* (chosen). Each station says
   in its hello which generations it has seen ended, and the word of more than the liars counts.

The successor's signature has the same trouble, since it is made with the old shares. So every other
hearing of an unsigned succession uses the new ones.

**Measured** (`cargo test --release -p basin-adversary --test succession_faults -- --ignored`, 6 stations,
4 witnesses). A crash, a blackout, a partition and an old disk at every step, for the outgoing, a
staying and the incoming station and a witness: 264 cases without liars and 432 with two bad dealers,
after each of which the honest stations signed alone. A year of 730 swaps in storms, with two liars of
changing strategy: 895 generations under one key; 1,824 shares pooled, at most 3 of one generation
where it takes 4. The year is compressed: it has 5,205 epochs.

**Repairs as a nuisance.** A liar can plead for a share whenever it likes. My first limit, six repairs
and then five minutes' wait, broke the promise of a share within 60 s for a station that merely kept
losing its disk. Now the wait is 20 s after 8 repairs and ten minutes after 40, and one is forgiven
each day. The price: 14 liars can have some hundreds of ceremonies before they are slowed.

**Not solved.** The first generation has no ancestor, and a rescue recalls only one station.
