# Bug 564: a share waited behind plans that could not succeed

**Found by** an independent test of the core.

**How it showed.** With 14 stations dead and four unerased sharings, an emptied station waited 72 s for a share. The promise is 60 s.

**Cause.** Plans try the sharings in a fixed order, and each of three that had only 15 live holders took its whole 20 s to fail.

**Fix.** Such a plan fails after a quarter of its limit, if fewer than 16 holders have dealt, or have confirmed the source and are heard. A witness can be wrong about that, so it holds only for the first round of the sharings, and never for the oldest.

To let the leader choose the source was weighed. A lying one would always choose a hopeless one.

**Tests.** `k4_a_share_comes_in_a_minute_though_only_one_old_sharing_has_its_holders`, which was expected to fail.

**Cost.** None. Liars that confirm a sharing and then do not deal still make its plan last 20 s.
