# Saving a permit every epoch

**The problem.** A station saves a permit of about 2.5 KB before it gives a signature share, so that sync
is part of every dam's wait. It erases the permit moments later, 6.3 million times a year, on flash.

**Options.** Only the last was built.

- *A file for each value.* Simple, but a safe replacement is two syncs and a rename, and the erasure
  changes the directory again. Secrets are kept this way, because they are rare and must be wiped.
- *An embedded database.* It holds a dozen values, all of which fit in memory.
- *One growing log, compacted now and then.* Each sync changes the file's size, and compaction stalls an epoch.
- *Two logs of fixed size that take turns* (chosen). A permit is one `pwrite` and one `fdatasync` into
  blocks that exist already. An erasure rides with the next write and has no sync of its own. Changing
  files is the same single write, with the live values in front.

Old records are never cleared. A random salt in each generation's checksums makes them fail instead,
which also lets a reader skip a damaged record and find the next. The tests tear writes at several
places and in both orders, across a change of files, and require that nothing synced is lost.

The sync runs on the protocol's thread. Messages that precede the write leave first, but a disk that
takes longer than Δ makes the station late, and so out, for that epoch.
