# Bug 249: one reach's disk stopped a witness's other reaches

**Found by** an independent test of disks.

**How it showed.** A journal that could not be opened ended the whole witness. On two cores, two reaches whose syncs hung stopped the third.

**Cause.** Any error ended the pool of threads. A reach with 4,096 waiting writes blocked its thread, and so did opening its state.

**Fix.** A reach whose write fails is dropped as in a crash, warns, and starts again from its disk every 5 s. It first writes again whatever a failed sync may have left. The process ends only when all its reaches have failed. A reach that waits for its disk gives up its turn and reads no packets, and its state is opened on a disk thread.

**Tests.** `test_a_witness_serves_its_other_reach_while_one_is_broken_and_then_both`, and `a_stalled_disk_holds_up_no_thread_however_much_waits_for_it`.

**Cost.** None. A read of old history that hangs still holds a thread of the pool.
