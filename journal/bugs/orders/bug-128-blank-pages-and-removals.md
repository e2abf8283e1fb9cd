# Bug 128: blank pages held up a witness's removal

**Found by** a reader of the fix of [bug 114](../recovery/bug-114-history-left-behind.md).

**How it showed.** After a blackout one record settles up to 256 pages, which are signed in turn. Until all were, every witness reported `whole_before` 0, though it lacked nothing that anybody had.
So no witness could be removed for some 40 s, or for as long as too few stations were back.

**Cause.** `whole_before` left out only the last page as one that may be unsigned.

**Fix** (R4, `history/search.rs`). It asks for no page of the newest record. It still asks for their outcomes, and with those and the log they can be signed, or signed again.

**Cost.** None was found.

**Test.** `r4_blank_pages_that_are_still_to_be_signed_…` in `adversary/tests/long_outages.rs`.
