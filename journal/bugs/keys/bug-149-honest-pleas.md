# Bug 149: an honest station's pleas were rationed like a liar's (partly open)

**Found by** a tester of the core, on real processes.

**How it showed.** One station was without its disk while each of five new rosters was dealt to. It had its shares after 2, 2, 12, 32 and 71 s. The promise is 60 s.

**Cause** (K2, `log/record.rs`). A member's wait doubled with each plea, whatever had made it plead.

**Fix.** The first plea since a roster's date waits only the 10 s that are between any two. It does not double its author's wait, unless that was over anyway.

To cap the wait at 40 s whenever all have confirmed would cover more. But 14 liars who confirm could then have a sharing every 10 s for ever, which is [bug 48](bug-48-pleading-liars.md) without its end.

**Tests.** `adversary/tests/honest_pleas.rs`, and one safeguard. The pleading liars know the new rule. The tester's case now takes 2 s each time.

**Cost.** Liars, all together, gain one sharing for each roster that the authority signs. No format changes.

**Left.** A station still waits its own time if somebody else has had that first plea, or the sharing that it missed was not a roster's. From its fifth such plea in a row that can be over 60 s.
Nobody can check that a member lacks a share, so whatever is granted to it is granted to a liar that acts the same. `k2_so_does_a_second_that_comes_back_after_it` is expected to fail.
