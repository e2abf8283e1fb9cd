# Bug 4: witnesses on old or empty disks denied saved readings

**Found by** the reviews of the last release.

**How it showed.** Witnesses came back on old or empty disks, ten seconds before the stations. They called signed epochs `missed`, settled a second
record in a slot, and could lose the key. Nobody lied.

**Cause.** After two periods a witness stopped waiting for the stations. And a station that had signed by the precommits alone showed them to nobody.

**Fix** (C5, `witness/recall.rs`).

- On the log, and on epochs from before its start, a witness votes only once a quorum of stations has answered. No time stands in for that.
  It holds for cited locks too. Holders of any unerased sharing count, or a roster with 15 dead seats could not be mended.
- Later epochs do not wait: a run of epochs is cut where the leader's own memory begins.
- Stations give their precommits with their answers. A witness that holds some prevotes nothing else there, cuts runs around that epoch, and has it signed
  by the stations that decided it. They remember their decides until the epoch has an outcome. Without this last step the epoch stayed open for good.
- Once a witness has heard enough to vote, it asks latecomers for everything, so that a reading can still replace a false `missed`.

**Tests.** `adversary/tests/lost_disks/`, and the `c5_` tests in `protocol/src/witness/tests.rs`. The reviews saw the simulated cases fail on 6cf2866, but for three that
failed only with a first form of this fix: `c5_precommits_that_only_stations_remember_…`, `c5_a_witness_that_was_misled_…` and `r4_a_witness_swap_while_fifteen_…`.

The waits after a start hide the safeguard `c5-period-after-a-restart` from the attack that used to show it, even though its liars now answer the greeting.
It has a test of its own in `protocol/src/consensus/tests.rs`.

**Cost.** If two witnesses restart while fewer than 16 stations are up, the epochs before the restart stay `unknown`, and the log waits, until 16 are back.
With any member absent, a restarted witness votes on those after two periods. No message has a new form.

**Left.** See [bug 11](bug-11-liars-and-lost-disks.md).
