# Bug 593: a leaver's identity stayed in its memory

**Found by** an independent test of disks.

**How it showed.** After bug 407, a release build still had two copies outside the first thread's stack.

**Cause.** Each use of the identity copies the seed, or its expansion, onto the stack of the worker that uses it.

**Fix.** `Identity` wipes the stack after every use.

**Tests.** `k6_no_use_of_an_identity_leaves_its_secret_on_the_stack`. `r4_a_witness_that_no_reach_needs_…` now searches all writable memory, but its lone witness passed without the fix too.

**Cost.** 32 KiB of zeros are written for each signature.
