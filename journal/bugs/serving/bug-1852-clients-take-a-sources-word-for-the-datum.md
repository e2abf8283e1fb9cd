# Bug 1852: the Python client and `export` took a source's word for the datum (partly open)

**Found by** a review of the known issues.

**How it showed.** A source that was first with a reading, or the only one, named another datum or none. `latest`, `stream` and `history` gave the level on that datum, and `export` wrote it into the file.

**Cause.** No signature of a reading covers its datum, and only `history` looked at a voucher, where its sources differed.

**Fix.** The client proves the datum by the voucher, the chain of roster hashes and the witnesses' word that there is no later roster. A stream does so at its start, after a gap, when any source names another datum, and when the level leaps. `export` takes datums from the rosters of its directory, after it has asked for later ones.

**Test.** `test_a_source_that_is_first_or_alone_cannot_lie_about_the_datum`, and `an_export_takes_the_datum_from_the_rosters_and_not_from_a_server`. A lead that the client keeps reports of an old scale was false: `test_reports_on_the_scale_before_a_calibration_make_no_bracket` passed without any change.

**Left.** A client with no honest source can still be given an old voucher, or none, and no word from the witnesses. And `audit` has only the file's word (`known_issue_an_audit_notices…`). Two cures were designed, and neither was built. A `scale` line in pages makes every released verifier refuse the pages of a calibrated reach. A proof inside the file needs a voucher, the reports of a reading after the file's end, and the text of every roster back to its start: megabytes a year, where a line may have 256 KiB.
