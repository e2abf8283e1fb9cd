# Bug 1442: a source that fails can still make up a datum

**Found by** an independent test of the Python client's fixes.

**How it showed.** As in [bug 1235](bug-1235-a-source-made-up-a-datum.md), a liar added the newest reading with a false datum. It then repeated that row, so its answer failed. `history` raised `MixedDatums` beside an honest relay, in a reach that never had a datum.

**Cause.** `Datums.doubted` in `datums.py` asks again only if an epoch has fewer claims than there were answers. A failed source's claim is counted, and its answer is not.

**Fix.** Open. Compare with the number of sources, or note the claims by source.

**Test.** `test_known_issue_a_source_that_fails_cannot_make_up_a_datum`, in `interop/test_history_beside_a_broken_answer.py`.
