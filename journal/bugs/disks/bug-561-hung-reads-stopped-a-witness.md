# Bug 561: a few reads that hung stopped all of a witness's reaches

**Found by** reading the fix of bug 249.

**How it showed.** With two threads, two reaches whose turns never returned left no thread for any other.

**Cause.** A machine reads old outcomes and pages in its turn, on a thread of the pool.

**Fix.** The first thread looks at the running turns every 100 ms. If one has lasted that long and its thread is not runnable, a new thread takes its place. The old one ends when its turn does. The reach itself is as if paused.

A time limit on reads was weighed. A machine would then take "I cannot read it" for "I lack it", and every read would change threads.

**Tests.** `more_hung_reads_than_threads_stop_no_other_reach_and_leave_no_thread_behind`.

**Cost.** Ten wake-ups a second, in a witness with more reaches than threads. Each reach that hangs can hold one thread for 200 ms.
