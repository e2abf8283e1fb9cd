# Bug 2066: a warning outlasts its flood after a relay has lost its `pin_dir`

**Found by** an independent test of the core, in [a record](../../testing/a-record-of-b1f71a11.md). It was seen once, and has no script of its own.

**How it shows.** A relay lost its `data_dir` and its `pin_dir`, 22 s after its peer had been emptied. Eighteen seconds later, consumers of that relay and of the cache still held a warning, though the river was well below its stage. That breaks P87.

**Cause.** Not traced. The relay derives its messages again, and probably gives that warning another identifier, which its all clear then names in place of the old one.
