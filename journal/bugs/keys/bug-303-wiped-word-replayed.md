# Bug 303: a station's word of wiped shares could be replayed after a recovery

**Found by** reading the code.

**How it showed.** A lying witness could show a word from a dropped branch, and a swap then did not wait for that station's old shares to go.

**Cause.** The word names a roster by its number, which a recovery may give to another roster.

**Fix.** After a recovery it is signed over the hash of the recovery's roster. A node drops saved words that are not, and the stations give theirs again.

**Tests.** `o6_a_word_of_wiped_shares_from_before_a_recovery_does_not_count_after_it`.

**Cost.** A word that does not verify is dropped, and its sender is no longer blamed, since an honest peer may know of another recovery. So a liar can have such signatures checked at the price of an honest message.
