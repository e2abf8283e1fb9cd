# Bug 120: `status` in a host's directory was wrong after swaps

**Found by** a tester of the operator's tools.

**How it showed.** It did not name a newcomer witness that was dead. Once all four were replaced, it named the leavers as silent, and gave generation 0 for 8.

**Cause.** It asked only the processes in that copy of `basin.json`, and only witnesses for later rosters.

**Fix** (`basin/src/source.rs`). It asks the relays and stations for rosters too. It takes from the roster in force the members that the copy lacks, and the addresses that have changed.

**Test.** `r1_status_in_an_old_copy_asks_the_witnesses_that_are_seated_now`.

**Cost.** One more short question to each station. One that neither answers nor refuses makes `status` take 3 s longer, or 6 s in an old copy.
