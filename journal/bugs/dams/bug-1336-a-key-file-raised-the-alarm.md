# Bug 1336: a key's file raised the dam's alarm

**Found by** an independent test of the clients and connectors, by reading.

**How it showed.** Any file in `evidence_dir` whose name began with `r01-`, such as `r01-key.pem`, counted as evidence of a conflict.

**Cause.** Only the name's beginning was looked at.

**Fix.** Evidence has an epoch after the reach, and `.json` after that.

**Tests.** `evidence_is_never_overwritten_and_cannot_fill_the_disk`.

**Cost.** None.
