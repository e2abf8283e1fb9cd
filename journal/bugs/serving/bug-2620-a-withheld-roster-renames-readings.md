# Bug 2620: a source that withholds a roster renames readings in the Python client

**Found by** an independent test of the Python client's datums.

**How it shows.** A reach has gone from OLD to NEW. The honest source is down, and the other gives the voucher and the witnesses' word, but refuses `proofs/roster`. It calls every reading NEW.
`stream(after=…)` gives 3,000 mm with `datum == "NEW"`. `history` returns 3,000 and 303,000 mm on that one datum, and raises no `MixedDatums`. The `Reach` has had a proof before. With the roster, the same lie is corrected.
The client's README says that both calls prove the datum, and that a lying source hides nothing while the honest one is down.

**Cause.** `ProvedDatums._starts` suppresses `Unavailable`, and returns the scales that it has. For an earlier epoch, `name` and `of_history` then fall back on the source's word.

**Fix.** None yet. To try: let that error through, so that a stream waits and `history` raises `Unavailable`.

**Test.** `test_known_issue_a_withheld_roster_renames_nothing_in_a_stream` and `test_known_issue_a_withheld_roster_hides_no_datum_in_a_history`, expected to fail.
