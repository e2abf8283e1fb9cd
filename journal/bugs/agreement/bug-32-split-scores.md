# Bug 32: two lying stations stopped the pages

**Found by** the reviews of the last release.

**How it showed.** Each of two liars posted sound scores to two witnesses, and scores that named another roster to the other two. No page was signed again.

**Cause.** Either post filled its author's one place. A leader left out those of another roster, and a witness refused a page that left out an author whose sound scores it held.
So two witnesses refused every leader.

**Fix.** A page's record lists whatever each author has posted. The median counts only the scores of the right roster (`pages.rs`).

**Test.** `k7_scores_that_name_another_roster_hold_up_no_page`, in `adversary/tests/attacks/scores.rs`. The review saw it fail on 6cf2866.

**Cost.** A record may carry scores that count for nothing, still one set for each station at most. No format changed, but old and new witnesses judge such a record differently.
