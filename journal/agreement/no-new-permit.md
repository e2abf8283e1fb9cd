# No new permit while an old one is unsigned

**The problem.** While 16 stations agreed but only 15 could sign, every epoch got a permit and stayed `unknown`. A pile of 900 took over 30 s to sign
([bug 147](../bugs/agreement/bug-147-piled-permits.md)). And a reading whose signing was held up for over three periods was published after the next (bug 55).

**Options.**

| Option | Result |
|---|---|
| Drain piles faster, and keep signed readings back (as released) | Time in proportion to the pile. A lying coordinator keeps nothing back |
| Prevote no level while an earlier permit is unsigned | One permit, however long the lack. After 900 epochs all have outcomes within 30 s, on cellular links |
| The same, with a time limit | Not built. Any limit brings both bugs back, only later |

**What the first design lacked.** It assumed that stations which cannot sign the old permit cannot sign a new one. That is false if too many faulty witnesses have also
settled the epoch as missed, or on another level. Stations then refuse that permit for ever, and the reach would stop for good. So a genuine proof of the other verdict ends the wait.
A witness already asks every peer about an epoch without an outcome, so this needs no message. Counting refusals was rejected: silent liars could keep the count short.
A page, an outcome or a later reading ends the wait too.

**A wrong guess.** The first staging of that scene did not keep the permit at every witness. A witness takes a proof of `missed` over its own permit if the proof also covers a later epoch that it lacks.
The second staging passed without the rule, because a reading was signed in between. The gauges are now dead meanwhile.

**What went.** S4's kept-back readings, H1's `FetchMore`, and S3's refund of shares and early dropping of nonces: three rules and 100 lines of `protocol`. 115 lines came.
A pile that an earlier release left is still signed, at up to 64 shares an epoch for each coordinator.

**What is left.** An epoch whose permit the witnesses lack at the next one can be published late: `s4_an_epoch_that_is_settled_late_follows_the_next_but_is_never_denied`.

**Tests that were replaced.** No judge was changed.

| Test | Now |
|---|---|
| `s4_a_pile_of_any_height_…`, `s3_half_an_hours_permits_…`, `s4_a_pile_that_is_being_signed_makes_no_epoch_late` | `s4_every_epoch_has_its_outcome_thirty_seconds_after_a_long_lack_of_signers` |
| `h1_a_node_does_not_fetch_the_permits_that_it_holds`, `s3_a_pile_that_drains_fast_…` | Deleted with their rules. `s4_no_permit_is_made_while_an_earlier_one_is_unsigned` shows that no pile forms |
| `h1_a_node_that_holds_a_permit_still_fetches_its_signature`, `s4_a_backlog_that_cannot_be_signed_…` | They demand a signature for the permitted epoch, and an outcome for each other |
| `c5_k8_precommits_that_cannot_be_signed_leave_none_undecided_that_can` | The same assertions. Only one witness is shown the precommits, so that eight levels can still be settled |
| `s4_readings_are_first_published_in_epoch_order_however_long_…` | No longer expected to fail |
