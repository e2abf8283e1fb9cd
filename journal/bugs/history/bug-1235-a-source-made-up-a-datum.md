# Bug 1235: one source failed every Python history that reaches the present

**Found by** an independent test of the clients and connectors.

**How it showed.** The liar held its answer until the next reading was signed, and added that with a false datum. `history` raised `MixedDatums` beside an honest relay, in a reach that never had a datum.

**Cause.** `Datums._claims_of` in `datums.py` asks the voucher only where two sources differ on one epoch. Only the liar had named this one.

**Fix.** If the voucher denies a datum that makes the span mixed, and some source has not given those readings, the sources are asked for them again. The voucher then decides between them, as before. The first idea was to let the voucher decide at once. But a calibration's first reading comes before its voucher, so honest sources would then have given two datums as one.

**Tests.** `test_a_source_cannot_make_up_a_datum_for_the_newest_reading`, in `interop/test_lying_relays.py`.

**Cost.** Up to three more questions and 2 s, only for such a span. If the honest source lacks the reading for longer, the error stays.
