# Bug 1235: one source failed every Python history that reaches the present

**Found by** an independent test of the clients and connectors.

**How it showed.** The liar held its answer until the next reading was signed, and added that with a false datum. `history` raised `MixedDatums` beside an honest relay, in a reach that never had a datum.

**Cause.** `Datums._claims_of` in `datums.py` asks the voucher only where two sources differ on one epoch. Only the liar had named this one.

**Fix.** Open. Ask the voucher whenever the claims of a span differ.

**Tests.** `test_known_issue_a_source_cannot_make_up_a_datum_for_the_newest_reading`, in `interop/test_lying_relays.py`.
