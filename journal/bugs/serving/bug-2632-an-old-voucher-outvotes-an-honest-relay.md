# Bug 2632: in the Python client's `history`, an old voucher outvotes an honest relay

**Found by** an independent test of the Python client's datums.

**How it shows.** One witness is dead, and the datum changes from OLD to NEW. One source is an honest relay that is up. The other goes on calling every reading OLD. For about half a second, `history` returns 3,000 and 303,000 mm as OLD, and raises no `MixedDatums`.
That was so at 5 of 16 changes, and at none of 8 without the lie, or of 8 with every witness up. `latest` and `stream` were never wrong. The README says that one honest source is enough.

**Cause.** Without the witnesses' word, `of_history` proves nothing from the voucher's date on. Where the sources then differ, `Datums._claims_of` lets the newest voucher decide, though it may be the one from before the change. The voucher probably comes late when the dead witness is on duty, which was not traced.

**Fix.** That of [bug 2620](bug-2620-a-withheld-roster-renames-readings.md). An unconfirmed voucher decides no epoch from its date on, so `history` waits for the newer one.

**Test.** `test_an_old_voucher_does_not_outvote_an_honest_source`.
