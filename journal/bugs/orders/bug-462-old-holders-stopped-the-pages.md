# Bug 462: after many swaps beside a dead station, a restart of two witnesses stopped the pages

**Found by** an independent test of keys and membership.

**How it showed.** One station was dead, so no sharing was erased, and fifteen others had been swapped out and were off. Two witnesses were down for five epochs. Those epochs stayed `unknown`, no page followed, and `status` advised `basin recover`.

**Cause.** A restarted witness may be a snapshot, so it votes on an earlier epoch only once 15 holders of every unerased sharing have answered (C5). Removed stations never do. The way out for pages (K8) looked only at the epoch's own roster.

**Fix.** An answer to a greeting says since when its sender has run. If every quorum of witnesses includes one that has run through the epoch and has answered, removed stations are not waited for. That also settles an open epoch whose own stations have gone (bug 183).
If three witnesses of four have restarted, a page lists the epochs as undecided, and until then the warning names `basin retire`.

Two other rules were weighed. A guarded leaver may still be running, so it cannot count as not having signed. And answers of all four witnesses prove nothing if all are snapshots, which `c5_witnesses_that_are_put_back_with_their_marks_deny_no_reading_of_two_leavers` stages.

**Tests.** `c5_an_outage_of_two_witnesses_…` and `k8_pages_go_on_after_an_outage_…` in `left_behind.rs`, and `c5_an_open_epoch_outlives_its_stations_and_a_restart_…`. The test of that last limit now restarts three witnesses, not two.

**Cost.** A field in wire format 11. A reading that only removed or absent stations hold can now be denied by two snapshots and a liar, if the fourth witness also missed it. That is three faulty witnesses, where the promise allows one.
