# Bug 100: a settled page whose proofs of `missed` were lost stopped the pages

**Found by** a reader of the code. The test below first showed it.

**How it showed.** Too few stations were up to sign, and the witnesses settled a page of misses. Then the proofs of those were lost with the witnesses' disks. No page was ever signed again, and the epochs stayed `unknown`.

**Cause.** A station signs only a page that its archive bears out. Nobody votes under a settled page, so no new proof could be made.

**Fix** (K7). A station takes the settled page as the proof of the misses that it lacks. A quorum of witnesses has precommitted it, as they have a proof, so liars gain nothing.
It never does so against a reading, a permit or precommits, nor for an epoch that is not over.

**Test.** `k7_a_settled_page_is_signed_though_the_proofs_of_its_misses_are_lost`, in `adversary/tests/lost_proofs.rs`. A safeguard.

**Cost.** Such a station has no proof to pass on until the page is signed. No message or file changes.
