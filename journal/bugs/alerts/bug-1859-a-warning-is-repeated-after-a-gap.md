# Bug 1859: a relay without peers repeats its warning after a gap (open)

**Found by** a review of the known issues.

**How it shows.** A relay lacks one epoch of a flood, and gives the same warning again.

**Cause.** Another relay may have seen a lull in that epoch, and ended the warning. Only peers that all name the same warning rule that out.

**The attempt.** A relay without `peers` was let assume that it is the only one. The repeat went, and `a_relay_that_has_missed_a_lull_still_warns` failed, since relays can share consumers without being peers. A repeated warning is the lesser harm, so the change was taken back.

**Test.** `known_issue_an_epoch_that_is_lacking_repeats_no_warning_at_a_relay_without_peers`.
