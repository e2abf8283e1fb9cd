# Bug 1853: the duty officer was not told of a crest in late evidence, or across a change of datum

**Found by** a review of the known issues.

**How it showed.** A crest's evidence came over 90 minutes late, after the relay had judged newer epochs for half an hour. Or the relay was down through a crest and a change of datum. No notice was posted.

**Cause.** The ledger forgot what it had told before `judged_ms`, so that time could never go back. The walk knew only the present datum's stages. And a new datum's stages counted as changed settings, which cause no notice for the past.

**Fix.** The ledger keeps two weeks, and any gain of evidence in that time takes `judged_ms` back. Each new walk first goes through the earlier datums with their own stages. A new datum's stages are due from its first reading.

**Test.** `a_crest_is_told_once_though_its_evidence_comes_many_hours_late`, `a_crest_is_told_though_the_relay_was_down_until_after_a_change_of_datum` and `a_public_crest_on_a_datum_that_came_during_an_absence_is_told`.

**Left.** Evidence that is over two weeks late, and readings on a datum whose stages have been taken out of the file.
