# Bug 504: three ways round the wait for slow radios

**Found by** two independent tests of the fix of bug 296.

**How it showed.** Three honest radios stalled for 2.5 s beside 14 liars, and the level was 400 to 500 mm out of range. That took one lying witness, or an earlier outage of those stations' tower, or an earlier stall in which the liars spoiled the signing.

**Cause.** A witness judged the doubt by its own reports, before it closed. It then bid by the merged views, in which a liar's view had replaced the liars' reports.
And a station whose report never came lost the overtime for an hour, though the epoch had been on time. That stopped no liar, which can report at the last moment instead.
One late epoch cost a station the same, whoever had made it late.

**Fix.** The witness closes at the last call, and puts off its first bid while the level that it would bid is in doubt. No liar can move the choice outside the honest first bids (A4).
A station loses the overtime for an hour only after one late epoch that waited for it in vain, or three that got its report. Spoilers are found out sooner than that (S7). Otherwise it has it again once it has been heard in two epochs running.

**Tests.** `a3_a_lying_witness_does_not_get_round_the_overtime`, `a3_stations_that_have_been_out_get_the_overtime_again_after_two_epochs`, `a3_liars_that_make_an_epoch_late_do_not_cost_slow_radios_the_overtime`.

**Cost.** In a steep flood, stations that miss every third epoch make each of those take 4.4 s. On radios that stall, a liar that reports just before the overtime ends can make three epochs an hour late, not one.
Liars who hold up an epoch during an outage of honest stations still cost those the overtime for an hour.
