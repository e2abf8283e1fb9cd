# Bug 64: no signer saved a reading that was signed late

**How it showed.** A tester of the core found it on real processes. Nobody lied. An epoch was signed after its deadline, and a client got the reading from a witness.
The power failed before the signature had reached the stations. Two witnesses came back emptied, with every station on its own disk, and all called the epoch `missed`.

**Cause.** C5 relies on each signer's having saved what it signed by. But a station saved only bare precommits, and kept a whole permit in memory.
After the deadline a coordinator no longer knows who has decided, and sends every station the whole permit. So no signer remembered anything, and their answers vouched for nothing.

**Fix** (S4, `history/mod.rs`). A station saves every permit that it learns, as a witness does, until the epoch has an outcome. The write comes before its share.
It gives the permit with its answers, so any 16 stations can sign again.

**Test.** `c5_s4_a_reading_that_is_signed_late_outlasts_the_witnesses_disks` in `adversary/tests/lost_disks/`. Safeguard `s4-stations-save-permits`.

**Cost.** One more sync before the share of a station that is sent a whole permit: one that has not decided, or any after the deadline. A station's disk may now hold `permit-N`. No message changes.
