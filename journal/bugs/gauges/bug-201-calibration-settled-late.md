# Bug 201: a calibration that was settled after its date had readings on the old scale

**Found by** an independent test that followed up leads.

**How it showed.** Two witnesses paused just as the log had locked a calibration. An epoch after its date was signed at 1,016 mm for about 101,000.

**Cause.** A locked record keeps its date, and levels were voted on meanwhile under the roster before.

**Fix.** While the next record could change the scale, a witness prevotes no level from that record's earliest date on. No node takes a proposal on another scale than its epoch's.

**Tests.** `o11_a_calibration_that_is_settled_after_its_date_has_no_reading_on_the_old_scale`, `o11_no_proposal_of_the_roster_before_crosses_a_calibration`, and `o11_a_calibration_costs_no_epoch_among_liars_on_timely_links`.

**Cost.** Epochs are missed while a calibration is next and the log settles no record.
