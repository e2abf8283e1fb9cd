# Bug 160: a flipped bit in the first epoch's file denied signed epochs

**Found by** a tester of the core, on real processes.

**How it showed.** One bit was flipped in `identity.r01.first-epoch`, and the station started on an empty disk before its link was up. It said 404 of signed epochs, and gave `[]` to be cached for a year.

**Cause.** The file was bare digits, so most damage left another number.

**Fix.** It has the number twice, and counts for nothing unless the two agree.

**Test.** `no_flipped_bit_gives_another_first_epoch`. The tester's case passes.

**Cost.** The file's form changes. An old one counts for nothing until the node, with its log, writes it anew. An emptied node says 503 meanwhile, also of epochs before the first.
