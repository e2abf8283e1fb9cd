# Bug 41: a damaged `missed` mark stayed `unknown`

**Found by** the reviews of the last release.

**How it showed.** One flipped bit in the mark of a missed epoch that a page covers. The station or witness said `unknown` of it for good, and went on asking.

**Cause.** The page is by then the only proof of the miss, and a node ignored a page that it held already.

**Fix.** It takes that page again if it lacks one of the page's misses (`History::check`). The page comes with any peer's answer for that epoch.

**Test.** `h1_a_missed_mark_that_is_lost_under_a_page_comes_back`, in `adversary/tests`. The review saw it fail on 6cf2866.

**Cost.** One more signature to check for each such page. No format changed. A node that hears no peer says `unknown` until it does.
