# Bug 1828: a station said that it remembered an epoch whose reading was damaged

**Found by** the fix of [bug 127](bug-127-damaged-lock.md), which left it open.

**How it showed.** A station found an unpaged reading damaged, and still told a restarted witness that it had forgotten nothing. So it counted towards an oath that nothing was signed.

**Cause.** Only witnesses acted on the archive's count of damage.

**Fix.** A station's mark then says that it has forgotten the epochs up to the damage, as after a lost disk.

**Test.** `c5_a_station_that_finds_a_reading_damaged…` in `crates/adversary/tests/lost_disks/damaged.rs`.

**Cost and what is left.** A reading that is damaged while the station is off looks like one that it never had, unless it is among the last 64, which the journal holds too.
