# Bug 24: the authority signed two rosters of one number

**Found by** the reviews of the last release.

**How it showed.** With an old `.rosters` file, and the witnesses paused for 3 s as `set` began, a second roster 1 was signed.

**Cause.** A command asked for later rosters once, for 2 s. It then took a witness that knew a later roster for one that knew its own.

**Fix.** Before it signs, or writes a receipt, it asks for later rosters again, and needs a quorum's signed and fresh word that its newest is theirs. An offline signer takes no receipt older than `--after-s` and 30 s (bug 35).

**Test.** `r2_an_old_file_of_rosters_gets_no_second_roster_of_one_number_signed` in `basin/tests/cli/authority.rs`.

**Cost.** One more round of questions. The command that meets a later roster so late refuses, and works when run again.

**A roster that no witness shows yet** was recorded only in that file. So an old file, or another copy of the charter, got a second one signed. Now the last roster of each charter is also kept beside the
authority's key, as `r01-HASH.signed`. A command whose file lacks it signs nothing. If it is the next one, the command adds it, so that it can be sent from there. The key's file is locked meanwhile.
That costs one more write for each roster. If the key's directory cannot be written, the command warns and goes on, since a stolen station must still be swapped. A key that comes through a pipe has no such file.
The tests are `r2_an_old_register_signs_no_second_roster_though_the_first_was_never_sent`, and `r2_another_copy_of_the_charter_gets_no_second_order_of_one_number` on real processes.

**Left.** The key's directory is put back too, or the key is used from a second place, before a witness shows the last roster or with a receipt from before that. The guide says to sign from one copy only.
The signer cannot mend that. Restored, it has the same files and the same receipt as the first time, when it had to sign whatever was asked.
Only others could tell it: the receipt would have to name the change, and the witnesses give one such receipt for each number. They could never take that back, for the order may have been signed.
So that needs the authority's word before each receipt, which is a second trip to a signer that can be restored in the same way.
`r2_a_signer_that_is_restored_before_its_order_is_sent_signs_no_second_roster` is expected to fail.
