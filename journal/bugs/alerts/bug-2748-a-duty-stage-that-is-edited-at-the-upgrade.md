# Bug 2748: a duty officer's stage that is edited at the upgrade judges the absence

**Found by** an independent test of the fix of bug 2350.

**How it shows.** A relay of 0.3.0 misses a crest of 6,500 mm. Only its `notify_only` stage is raised, from 5,000 to 7,000 mm, and it starts with the new program. The agency never hears of that stage. It does if a public stage is edited as well. It was so before that fix too.

**Cause.** `with_former_stages` returns at once if the feed's digest is that of the present settings, and the digest has only the public stages.

**A fix to try.** Make the former stages the first edition in that case too.

**Test.** None. The scene was run once with the program of 0.3.0.
