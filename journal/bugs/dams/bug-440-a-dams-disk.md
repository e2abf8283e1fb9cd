# Bug 440: a stalled disk froze a dam, and a moved directory lost its alarm

**Found by** an independent test of the connectors.

**How it showed.** With its file system frozen, one swap stopped Modbus. With `evidence_dir` moved away, a restart cleared the alarm.

**Cause.** The dam wrote on its only thread, and never made the directory again.

**Fix.** A thread writes, and tries again each second. The dam gives a write one second, without blocking Modbus, so that on a sound disk what is shown is saved.

**Tests.** `disk::tests`, `evidence_is_kept_after_its_directory_was_moved_away`. The alarm is logged without waiting for that thread: `test_the_log_holds_every_conflict_…`.

**Cost.** When a disk begins to hang, news is shown one second late, once.
