# Bug 2621: the Python client's `history` takes an unproved datum, though it holds the proof

**Found by** an independent test of the Python client's datums.

**How it shows.** `latest()` has just proved NEW. The honest source is down, and the other now refuses `present` and calls every reading OLD. `history` returns 3,000 and 303,000 mm as OLD, and raises no `MixedDatums`. The voucher that it holds denies that. With `present`, it raises the error.

**Cause.** Unless the witnesses answer now, `of_history` proves nothing from the voucher's date on. It uses neither `_proved` nor the stations' reports. `Datums._claims_of` asks the voucher only where sources differ, and `doubted` only where the span is mixed.

**Fix.** That of [bug 2620](bug-2620-a-withheld-roster-renames-readings.md): `history` proves its datums as `latest` does.

**Test.** `test_a_withheld_present_hides_no_datum_in_a_history`.
