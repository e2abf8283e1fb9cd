# Bug 1951: stations stop knocking after one late epoch, which makes the next one late

**Found by** an independent test of the quiet wait for reports.

**How it showed.** Fourteen `patient` liars forced the wait and offered no nonce, so each signing needed all 16 honest stations. The links were `cellular`, behind a NAT that changed ports every 15 s. A pause of the witnesses made every fifth epoch late.
The next epoch was then late too in 8 of 14 trials, and took about 5.5 s. Before the wait was made quiet, that happened in none of 14.

**Cause.** By the code, `awaits_signature` now demands that the very last epoch was signed in time, where any of the last three used to do. So a station whose port changes after its report does not knock, and gets no call until its next report.

**Fix.** A station knocks while any of the last three epochs was signed in time, as it used to. The knocks still begin only near the last call. A reach that gets stuck pays for two more epochs of them.

**Test.** `l7_a_station_stays_in_reach_after_two_late_epochs_and_not_after_three` checks the rule in the simulator. The run behind a NAT was not repeated.
