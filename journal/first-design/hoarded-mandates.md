# When a station may complain of a new leader

**The problem.** Found by reading, then scripted in `crates/adversary/tests/ambushes.rs`. Liars can
complete a mandate from their own calls and keep it. Shown to two honest stations just before Δ ahead
of a tick, it puts those two in the new term one epoch before the rest. Nobody gets a certificate in
that epoch, and the two complained of the new leader. With the liars' calls that is the next mandate,
so the trick could be played in every epoch, whoever led.

**Options.**
- Join later. That only moves the edge: some cut-off always parts those who have the mandate from
  those who are about to get it.
- Name the first epoch in the mandate. Liars can still show it to some before that tick and to the
  rest after.
- Join at the first tick Δ after the mandate, but complain only from the first tick 2Δ after it. By
  then every honest station has joined. Chosen.

**What is left.** The split epoch is still slow. So a lying leader can cost the reach two slow epochs,
not one: the one that earns the mandate, and the one in which it is shown.
