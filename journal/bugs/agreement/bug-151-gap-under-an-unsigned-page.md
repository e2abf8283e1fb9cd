# Bug 151: a gap under an unsigned page took a minute to fill (fixed)

**Found by** the simulator, on one of CI's seeds (282, on 167a656).

**How it showed.** After a storm an honest station lacked one reading, which every witness had. It still said `unknown` of it long after the last fault, though every outcome is promised within 30 s.
The reading lay under a page that was settled but not signed. The liars would not sign that, and this station could not, so the page waited too.

**Cause** (H1, `history/search.rs`). A pass asks for the newest epoch that lacks an outcome or its page. When nobody had the page, it went on to the epoch before, which lacked the same page.
So it asked every witness 72 times, for about a second each, before it came to a gap at the page's start.

**Fix.** A pass asks for a page once. Below that it looks only for epochs without an outcome, and for earlier pages.

**Test.** `h1_a_gap_under_a_page_that_nobody_has_signed_is_asked_for_at_once`, and one safeguard. With this change alone on 167a656, seed 282 passes.

**Cost.** None is known. A node sends fewer requests while a page is unsigned.
