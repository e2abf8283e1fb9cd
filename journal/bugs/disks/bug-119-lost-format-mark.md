# Bug 119: a lost empty file kept a node from starting

**Found by** a tester of the operator's tools.

**How it showed.** Without `data/format-4` a node never started, and said that the first design had written its directory.

**Cause.** Any reach's directory without that mark counted as the first design's.

**Fix** (`node/src/process.rs`). The first design marked no owner. So where a reach's directory has an owner's mark, the lost one is written again. If all marks are gone, the refusal names both causes.

**Test.** `a_node_that_has_lost_the_mark_of_its_format_starts_and_writes_it_again`.

**Cost.** None.
