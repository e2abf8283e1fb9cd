# Bug 706: a restored reading under an undecided page never spread

**Found by** an independent review, by reading.

**How it showed.** `backup restore` could give a witness a reading together with the page that left its epoch undecided. No other server counts that as lacking, so it went when this witness was replaced.

**Cause.** A witness repeated such a reading only if the reading or its page came over the network.

**Fix.** Scrubbing notes each reading that its page does not list, and the witness repeats those too.

**Tests.** `k8_scrubbing_finds_a_restored_reading_that_its_page_left_undecided`, and `k8_a_reading_that_came_with_a_backup_under_an_undecided_page_is_repeated`.

**Cost.** None. It takes as long as scrubbing does: a minute for each five hours of history. Only the newest 720 such readings are repeated, as before.
