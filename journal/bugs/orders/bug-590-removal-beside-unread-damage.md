# Bug 590: a witness was removed while the others had damage that they had not found

**Found by** an independent test of disks.

**How it showed.** Rot that keeps a file's length and date stays in the index until the scrub comes by, which takes 30 hours for each year. Until then the witness signed that it held the whole history, and the only sound copy could be removed.

**Cause.** The word for a removal went by the index.

**Fix.** Once a removal is in turn, each witness that stays scrubs its whole history at full speed, one reach at a time, and vouches for nothing until then. The result holds for that roster and six hours. Tying it to the list was rejected: a command that times out and is run again would start the reading again for ever.

**Tests.** `damage_that_keeps_a_files_length_and_date_is_a_gap_before_a_witness_is_removed` and `r4_a_witness_is_removed_only_once_the_others_have_read_their_history_back`. They replace an expected failure which demanded that every start read all files.

**Cost.** A removal waits for a read of 0.6 GB for each reach and year.
