# Bug 240: a calibration deleted the reports of earlier floods

**Found by** an independent test of the clients.

**How it showed.** After a flood and a calibration to a higher datum, both relays deleted the flood's reports after 7 days instead of 365. A mistyped stage, or a damaged file of outcomes, did the same.

**Cause.** A relay judged each old file afresh at every start and reload, against today's stage, whatever the datum of its levels. It took an outcome that it lacked for a calm one.

**Fix.** A file goes early only on proof of calm: every outcome near it is held, and the levels are below a threshold on their own scale. Each file is judged while it is young, and the finding is saved beside it. A flood's finding is final. A calm one is checked again before the deletion, so a stage that is corrected in time still counts.

**Tests.** In `crates/relay/tests/relay/kept_reports.rs`: `a_floods_reports_outlast_a_new_datum_and_a_mistyped_stage` and `reports_stay_while_the_relay_cannot_tell_whether_they_are_of_a_flood`.

**Cost.** The 13 hours around a change of scale are kept for a year: 20 MB a reach. A reach without stages also keeps the week after it, 260 MB. A stage that is too low marks the files held meanwhile as a flood's.
