# Bug 301: a witness that was reinstalled without its pinned key voted as a founder

**Found by** reading the code.

**How it showed.** With only its identity restored, a witness voted at once, though it had forgotten its locks.

**Cause.** No pinned key, mark or data is also how a founder starts.

**Fix.** It counts as having lost its mark once the newest record shows its own vote from before its start, or shows that it had been seated for 72 epochs by then.
Treating every late founder so would let one silent witness keep it from ever voting.

**Tests.** `c5_a_witness_that_is_reinstalled_without_its_pinned_key_does_not_pass_for_a_founder`. The protocol's own test rig now gives each node a blank mark, since it empties disks and kept none.

**Cost.** A founder that first starts over six minutes late must hear every other witness, or be vouched for.
