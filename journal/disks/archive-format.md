# The archive: an epoch's number is its place on the disk

**The problem.** A station keeps every outcome for years, on flash, and syncs each one before it
serves it, so the sync is part of a dam's wait. Catching up writes history from newest to oldest,
with gaps. A year (6.3 million readings) must open in under 2 s, answer in under 10 ms and take at
most 128 bytes a reading.

**Options.**

- *An append-only log.* Outcomes arrive out of order, so it needs an index: 6.3 million entries to
  hold in memory, or a second structure on disk to keep consistent. Not built.
- *A database.* Not built: the keys are consecutive integers and the values have one size, which
  leaves a B-tree or an LSM tree nothing to do but multiply the writes.
- *Fixed slots* (chosen): 73 bytes each, seven to a sector, in files of 256 KiB. There is no index
  to damage. Memory holds only the runs of epochs that are present, and a year without gaps is one
  run. A file that lists the full segments spares the start from reading them.

**Measured** by `cargo run --release -p basin-archive --example year -- DIR`, on a shared virtual
machine. "Cold" means dropped from the page cache; the host's own cache may still have helped.

| | |
|---|---|
| Disk | 73.2 bytes a reading |
| Writing the year, newest first, 1,000 to a sync | 5.4 s |
| Cold open | 5.8 and 6.6 ms in two runs |
| One cold epoch | p50 40 µs, max 0.37 ms |
| 1,000 cold epochs | p50 136 µs, max 0.62 ms |
| One synced record | p50 0.12 ms, p99 0.17 ms |
| Peak memory of the process | 2.5 MB |

**A guess that was mostly wrong.** Segments are filled with real zeros ahead of time, so that a sync
changes no metadata. I expected a large gain when many stations share a file system. With 180 Python
threads, syncing 73 bytes each in bursts of 30 (two runs each, p50 and p99 in ms):

| | appending | over zeros |
|---|---|---|
| ext4 without a journal | 1.3, 4.4 and 1.4, 4.1 | 1.3, 3.8 and 1.4, 4.1 |
| ext4 with a journal, on a loop device | 2.7, 5.2 and 2.9, 5.0 | 1.9, 5.0 and 1.8, 4.6 |

So it gains about 1 ms at the median with a journal, and nothing without. It stays because it is a
few lines, and because a disk that fills up then warns minutes before a reading cannot be saved.

**What it assumes.** A torn write leaves each sector old or new, or garbles only the bytes that were
being changed. Flash that scrambles a whole page would lose up to 56 neighbours. Their checksums
would fail, and they would be fetched again like any gap. Writing everything twice would close that
hole, at 146 bytes a reading. Damage older than the newest 40 hours is found when it is read, or by
a scrub that covers a year in about 30 hours; it is not found at the start.

## Pages

A page is 1.5 KB for 30 stations, but its length varies with their number and names, so it cannot have a slot. A file for each would
be 87,600 files a year for every reach. So 64 consecutive pages share a file and are appended to it as lines of base64, each with its
own checksum. Line ends let a reader find the next page after any damage, with no table of offsets that could itself be lost, and that
is worth the third more that base64 takes. Finding a page means reading its file, 127 KB.

The same command, with a page for every 72 epochs: 100.7 bytes a reading in all, a cold open of both in 12.6 ms, one page in 109 µs
(p99 0.32 ms; each file is cold only the first time), and a peak of 2.8 MB of memory. Writing the year's pages, one to a sync, and its
readings took 33 s.
