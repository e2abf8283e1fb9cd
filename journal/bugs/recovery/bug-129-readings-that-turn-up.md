# Bug 129: a reading of an undecided epoch left with its witness

**Found by** a reader of the fix of [bug 114](bug-114-history-left-behind.md).

**How it showed.** A page listed an epoch as undecided, and its reading later turned up at one witness, which served it. That one was swapped out and switched off. Every other node said `unknown`, for good.

**Cause.** Old history is not passed on as news, and nobody asks for an old undecided epoch. Nor can `whole_before` count it: a node cannot know that it lacks a reading which no page lists.

**Fix** (K8, `history/mending.rs`). A witness treats it like a reading of an epoch that was called missed. It passes it on at once, and repeats it to its peers in every fourth epoch.
If the page comes after the reading, the repeats begin then. So each successor has it, and repeats it in turn.

**Cost.** About 100 bytes to each peer in every fourth epoch, for each such reading and for good, up to the newest 720. A witness that had both the reading and the page before this release does not repeat it.

**Test.** `k8_a_reading_that_turns_up_at_one_witness_outlives_its_swap` in `adversary/tests/open_epochs.rs`.
