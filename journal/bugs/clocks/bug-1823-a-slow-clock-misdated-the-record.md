# Bug 1823: a slow clock misdated a cut-off station's record

**Found by** a reading of the code against the promises.

**How it showed.** A station without a clock battery lost power in an outage. Its clock went on from where it had stopped, and the crest was signed for an epoch that was too early by the length of the power cut.

**Cause.** An entry had only the wall clock's epoch.

**Fix.** The station remembers when it took each entry by the boot clock. When others first bear its clock out, it moves the unsigned entries that the boot clock shows to be later. They move only forward, into this run's own time, so no epoch is signed twice.

**Test.** `levels_that_a_slow_clock_has_dated_in_an_outage…` in `crates/adversary/tests/cut_off.rs`.

**Cost and what is left.** The boot times are only in memory, so entries from before the last start keep their dates. A station whose clock starts before its last report saves nothing until the clock has passed it.
