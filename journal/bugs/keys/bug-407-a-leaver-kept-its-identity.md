# Bug 407: a leaver kept its identity, on disk or in memory

**Found by** an independent test of disks.

**How it showed.** A removed witness that copied no history never destroyed its identity. One that did destroy it still had the secret on its stack.

**Cause.** It waited for every page of the reach, and fetched only its last. Loading the key left copies behind.

**Fix.** It waits only for its last page and those of the outcomes that it holds, and fetches them. The key is loaded into the heap, and the stack is then wiped. Having a leaver restart itself was rejected, because that cuts its clients off.

Bug 593 removed the copies on other threads.

**Tests.** `r4_a_witness_that_no_reach_needs_…` searches the stack. `r4_a_leaver_needs_no_page_of_epochs_that_it_holds_nothing_of`.

**Cost.** None.
