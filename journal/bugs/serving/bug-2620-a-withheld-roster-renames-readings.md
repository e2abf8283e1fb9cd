# Bug 2620: a source that withholds a roster renames readings in the Python client

**Found by** an independent test of the Python client's datums.

**How it shows.** A reach has gone from OLD to NEW. The honest source is down, and the other gives the voucher and the witnesses' word, but refuses `proofs/roster`. It calls every reading NEW.
`stream(after=…)` gives 3,000 mm with `datum == "NEW"`. `history` returns 3,000 and 303,000 mm on that one datum, and raises no `MixedDatums`. The `Reach` has had a proof before. With the roster, the same lie is corrected.
The client's README says that both calls prove the datum, and that a lying source hides nothing while the honest one is down.

**Cause.** `ProvedDatums._starts` suppresses `Unavailable`, and returns the scales that it has. For an earlier epoch, `name` and `of_history` then fall back on the source's word.

**Fix.** `latest`, `stream` and `history` get their datums from one function, which gives what is proved or raises `Unavailable`. The sources' claims, the vote among them, the second round of questions and the rules for a credible word are deleted.
Only a reach that shows no sign of a datum is still read without a proof. For an old span, whose reports may have expired, the reports of the latest reading count.

**Cost.** A new `Reach` no longer takes a datum unproved. With the witnesses down it needs a source that has reports. A calibrated reach that closed without its stations has no proof since its last voucher once the reports have expired, and `history` gives those levels only in the `frame` of `Incomplete`.
`test_known_issue_a_reach_closed_without_a_voucher_outlasts_its_reports` shows that. The client could follow the witnesses' proofs of later rosters, if it decoded them.
To take a datum that every source names was rejected: a client with one source would again rest on that source's word.

**Test.** `test_a_withheld_roster_renames_nothing_in_a_stream` and `test_a_withheld_roster_hides_no_datum_in_a_history`. `test_a_liar_renames_nothing_whatever_it_withholds` tries every set of withheld routes on each call.
