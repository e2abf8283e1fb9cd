# Bug 1780: an outage's backlog crowded out new readings

**Found by** an independent test of the limits. 32 reaches came back after a day, with five witnesses on one core. About 70% of the readings were late or lost for over two minutes.

**Cause.** Three backlogs ran at the epochs' priority. The first was the one suspected, and the second was the largest.

1. Each reach signed up to 32 blank pages in a period, and woke 64 times a period to look for the next.
2. The relays asked for outcomes, pages and reports of the outage, about 1,100 times a second each. Their answers took three fifths of a witness's processor.
3. Until a run of misses was on the disk, each search for a gap stepped through all its epochs.

**Fix.** Blank pages wait for a bulk turn (`witness/blank_pages.rs`). A witness's `http-bulk` threads are nicer than the rest. Unwritten outcomes are searched by runs (`driver/ledger.rs`).
[The design](../../speed/backlogs.md) has the options and the figures.

**Tests.** `l1_blank_pages_wait_while_the_witnesses_have_no_time_to_spare` and `l1_only_a_witnesss_bulk_threads_give_way`.
`the_ledger_answers_before_a_commit_as_the_archive_does_after_it` checks the answers of the search by runs. No test checks its speed.
