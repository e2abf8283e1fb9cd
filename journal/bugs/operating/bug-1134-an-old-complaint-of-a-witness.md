# Bug 1134: `fleet` quoted "cannot reach" for minutes after the witnesses were back

**Found by** an independent test of the web pages.

**How it showed.** Two minutes after all five witnesses had restarted, every reach needed work, with "cannot reach w1" beside 5/5 witnesses. It was seen once.

**Cause.** By the code, a station rations its words to save data. Five witnesses going and coming use up that allowance, so the last complaint stays until it has grown again. The scene was not repeated on processes.

**Fix.** `fleet` leaves out a station's complaint of a witness whose own report has that station's report of this epoch.

**Tests.** `a_stations_old_complaint_of_a_witness_that_hears_it_again_is_left_out`.

**Cost.** A lying witness can hide a station's complaint of the link to that same witness.
