# A dam believes a signature and its own clock, and nothing else

**The problem.** A dam must show a missed epoch as bad quality, and must lose nothing to a lying
relay. These pull against each other, because `missed` carries no signature.

**Options.** They were settled by argument; only the last was built.

- *Believe any source's `missed`.* One lying relay then keeps every dam's quality bad.
- *Believe a majority of sources.* A dam with two relays has no majority, and every operator would
  have to say how many of their sources may lie.
- *Ignore the marks, and let the reading expire* at the next epoch's deadline (chosen). An honest
  `missed` cannot come before that deadline, so nothing is lost. It also covers a dam that is cut
  off, which no mark could tell it.

The same thought pins the period in the dam's file, where a source could otherwise stretch it, and
drops resuming with `Last-Event-ID`: a backlog only stands between a gate and the newest reading.

**The price.** After one missed epoch the quality is bad only until the next reading arrives, which
may be less than a controller's polling interval. Hence the register that counts skipped epochs.

**Restarts.** Keeping the last epoch on disk would put a sync in each reading's way. Instead a dam
refuses epochs that ended before it started, as stations do. It cannot have held a later one.

**Old conflicts.** Any source that had once seen two signed readings could replay them after every
restart, so the alarm could never be cleared. Remembering the cleared epochs would leave a source with
many such pairs one for each restart. So only an epoch that had not expired at the start can raise the
alarm. The price: an old conflict that this dam never saw is a line in its log, and no more.

**Checked** by `interop/test_fourteen_dams.py`: 14 dams, three real relays of which one lies, and each
honest one killed in turn. No look at any dam's registers found a skipped epoch or bad quality, and
every dam counted forgeries.
