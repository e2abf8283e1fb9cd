# Telling a restore from a restart

Earlier entries (bugs [65](bug-65-forked-log.md) and [66](bug-66-newcomers-vouch.md)) say that nothing on a machine that is put back whole differs from a restart.
That is true of the files' contents. It is not true of the files. The options below were weighed by reasoning, and only the last was built.

| Option | Why not |
|---|---|
| After any restart, say `missed` of earlier epochs only on every witness's word, or on 29 stations' | One silent witness and 14 silent liars are within the bounds. They would keep a blackout `unknown` for good, and stop the pages, where outcomes are owed within 30 s |
| The same, only after a reboot | A power cut is a reboot |
| Count a record only once 16 stations have saved it | No dead witness could be replaced while the stations are dark (O5), and it takes new messages |
| Treat a copied mark as a lost one | Two witnesses that have merely moved would need `basin recover`, and a basin that is unpacked from an archive would not sign |
| Call the mark a copy if its `ctime` is later than its `mtime`, or than the time of its last save | It would also catch a copy over the file. But `chown -R`, a relabelling or a file system that writes times back late would then make every node forget at once, after a plain blackout |
| Keep the inode's number in the mark | It changes the format, and some file systems renumber at each mount |
| **Call it a copy if nothing has written to it since it was created** | Chosen. No program can set that time, and a node overwrites its mark in every epoch |

A witness with such a mark is not said to have forgotten anything. It only waits for those who would know, so four that were all copied go on as soon as they hear each other.

**What is left.** An image of a whole disk keeps the times, as does `cp` over the existing file, and some file systems keep no time of creation.
Such a restore still looks like a restart, and only the first three options would mend it. Each gives up a promise within the bounds for one beyond them.
