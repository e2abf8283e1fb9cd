# A succession is not quite a reading

A successor generation is decided, permitted and signed like a reading. But a reading is decided by
every honest station, early. A successor is decided by those who have heard enough confirmations,
and liars choose who that is, and when the quorum reaches each witness. A review from that angle
found three faults. Each has a test in `crates/adversary/tests/split_successions.rs` (6 stations,
2 liars, 4 witnesses) that failed before its fix. The random storms had found none of them.

**Split witnesses stopped the reach.** The liars complete the quorum at two witnesses; the third
closes the slot; the fourth is dead. Neither a permit nor a miss can be proved, and the two hold back
every later reading: all 12 epochs of the test were lost. Witnesses now pass a succession on, and
each fellow's stamp buys one more Δ. Letting a witness that has closed the slot stamp it after all
was rejected: its closing may already be part of a proof that the slot is missed.

**Stale confirmations lost the key.** Stations confirm their new shares; the slot is given up, and
they drop them; liars then show the successor, signed. Everybody still remembered a confirmation from
everybody, erased the old shares, and held none at all. Erasure now counts only a second confirmation,
sent after the signature is known. Keeping the dropped shares longer was rejected, because it needs a
bound, and the liars can wait that out. The test makes the hidden signature from the stations' disks,
and does not play out the lying witness that would get it.

**A late signature cost an epoch.** If the successor was signed after its first tick, stations had
joined that epoch under the old roster, and may not join twice. They now start it on the permit,
which the witnesses' earlier cut-off brings before the tick. Starting the successor one epoch later
was rejected, since a swap could then take over 10 s. With 30 stations on simulated cellular links and
14 `stall-signing`, `hoard` or `bad-leader` liars first in line, nine swaps took 5 to 10 s and missed nothing.

**Not fixed.** Giving a slot up on the word of 16 stations, 14 of which may lie, does not prove that
it cannot be signed. So there can be two successors in the cases that `docs/guarantees.md` lists.
Closing that takes a second round of stamps, or a full agreement on giving up.
