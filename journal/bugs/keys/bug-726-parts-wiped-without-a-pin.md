# Bug 726: a witness without its mark and pinned key wiped its spare parts

**Found by** an independent test of the core, on real processes.

**How it showed.** As in [bug 604](bug-604-parts-wiped-with-a-damaged-mark.md), but the two witnesses had lost `identity.r01.pem` too. The key was lost.

**Cause.** The parts stayed only beside a pinned key, since a witness without one took any disk that was not empty for sound.

**Fix.** They always stay, and themselves show that the witness has run before, so it counts as reinstalled. A spare copy of the log under another charter is refused like a pinned key, for it would bring the old key back.

**Tests.** `k5_a_witness_that_has_lost_its_mark_too_…`, which now has no pinned key.
