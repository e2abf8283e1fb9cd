# Bug 463: the proofs of a long outage held up new readings, and each start

**Found by** an independent test of the disks.

**How it showed.** After a week off, stations whose syncs take 50 ms lost eight epochs with every node up. A restart before the pages were signed took over 30 s.

**Cause.** A proof of 4,096 epochs went into 16 or 17 files, at two syncs each, one after another. A share waits for every earlier write. A start wrote and synced each of those files again.

**Fix.** A run of over 256 epochs goes into files of 65,536 epochs. Where one write or a start touches over two files of proofs or outcomes, up to 32 threads sync them at once. Files of data format 8 are read and deleted as before.

**Tests.** `an_outage_of_ten_days_takes_three_files`, `a_long_run_of_data_format_8_is_found_and_forgotten` and `many_files_wait_for_their_syncs_together_…`.

**Cost.** A new kind of file in data format 9, and one more file to try for each question about a miss. The outcomes still take ten syncs for each day, so a disk that merges no syncs loses an epoch for each ten days at 50 ms.
