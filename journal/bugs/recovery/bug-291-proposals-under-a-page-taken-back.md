# Bug 291: a page that a recovery took back allowed a second reading

**Found by** a review of the documented limits.

**How it showed.** Three lying witnesses had one level signed, settled a page over its epoch, and withheld the page's entry. After `recover`, honest stations gave shares for another level.

**Cause.** Nodes dropped an epoch's proposals as soon as its page was settled, but only a signed page is final.

**Fix.** A node keeps them until it holds the signed page too. It still takes no new proposal under a settled page, since the page's record stops each station that echoes there.
That record therefore stays a witness's answer (A7): taking proposals under every page that a node lacks would let liars fill the disk of a station that keeps little history.

**Tests.** `a7_a_page_that_a_recovery_takes_back_gets_no_second_level_signed`.

**Cost.** Under 500 bytes for each unsigned epoch with a proposal, until its page is signed.
