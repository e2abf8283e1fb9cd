# Bug 593: a leaver's identity stayed in its memory

**Found by** an independent test of disks.

**How it showed.** After bug 407, a release build still had two copies outside the first thread's stack.

**Cause.** Each use of the identity copies the seed, or its expansion, onto the stack of the worker that uses it.

**Fix.** `Identity` wipes the stack after every use.

**Tests.** `r4_a_witness_that_no_reach_needs_…` searches all writable memory, for the seed and for its expansion.

**Cost.** 32 KiB of zeros are written for each signature.
