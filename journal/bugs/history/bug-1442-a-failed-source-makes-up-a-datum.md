# Bug 1442: a source that fails can still make up a datum

**Found by** an independent test of the Python client's fixes.

**How it showed.** As in [bug 1235](bug-1235-a-source-made-up-a-datum.md), a liar added the newest reading with a false datum. It then repeated that row, so its answer failed. `history` raised `MixedDatums` beside an honest relay, in a reach that never had a datum.

**Cause.** `Datums.doubted` in `datums.py` asks again only if an epoch has fewer claims than there were answers. A failed source's claim is counted, and its answer is not.

**Fix.** It compares with the number of sources.

**Test.** `test_a_source_that_fails_cannot_make_up_a_datum`, in `interop/test_history_beside_a_broken_answer.py`.

**Cost.** While a source is down, a span that ends in a calibration without a voucher yet is asked for up to three more times before `MixedDatums` is raised.
