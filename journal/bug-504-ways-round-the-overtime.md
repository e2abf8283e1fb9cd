# Bug 504: two ways round the wait for slow radios

**Found by** an independent test of the fix of bug 296.

**How it showed.** Three honest radios stalled for 2.5 s beside 14 liars, and the level was 400 to 500 mm out of range. That took one lying witness, or an earlier outage of those stations' tower.

**Cause.** A witness judged the doubt by its own reports, before it closed. It then bid by the merged views, in which a liar's view had replaced the liars' reports.
And a station whose report never came lost the overtime for an hour, though the epoch had been on time. That stopped no liar, which can report at the last moment instead.

**Fix.** The witness closes at the last call, and puts off its first bid while the level that it would bid is in doubt. No liar can move the choice outside the honest first bids (A4).
A station loses the overtime for an hour only if the epoch was late. Otherwise it has it again once it has been heard in two epochs running.

**Tests.** `a3_a_lying_witness_does_not_get_round_the_overtime`, `a3_stations_that_have_been_out_get_the_overtime_again_after_two_epochs`.

**Cost.** In a steep flood, stations that miss every third epoch make each of those take 4.4 s. Liars who make an epoch late while honest radios stall still cost those the overtime for an hour.
