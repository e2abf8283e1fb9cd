# Bug 5: signatures for a time that had not come

**Found by** the reviews of the last release.

**How it showed.** An honest station's clock was five minutes ahead for two seconds. A lying witness kept its report, and brought it out in that epoch beside 14 lies: 1,014 mm was
signed with the river at 6,014. A witness's early prevote for `missed` became, in the same way, part of a lock that denied a signed epoch.

**Cause.** A node signed for whatever time its wall clock showed. The simulator's judge hid it, by excusing a clock for every epoch that it had shown.

**Fix.** Rules T1 and T2, in `protocol/src/clocks.rs`. A station signs at most two epochs beyond what an outcome, a record or two witnesses prove. A witness votes at most a period
ahead of 15 stations and of a quorum of witnesses. The judge's excuse is gone.

Two earlier tries had the station carry an outcome forward by its monotonic clock. Drift moves that clock too, so a station now carries nothing forward, and asks the witnesses when no outcomes come.

**Tests.** `adversary/tests/clocks/early_reports.rs` (a step, a start, a drift), `early_prevotes.rs`, and `a1_a_report_that_a_fast_clock_signed_long_ago_is_no_fifteenth_lie`.

**Cost.** The wire changes: a position is 7 bytes longer, and `Time` is a new message, sent only while outcomes are late. A station that starts in an outage may sit out one more epoch, within the contract's two.

A report could still be two epochs early. The second fix, below, is for that.

**Found later,** by a reviewer of this fix. A clock that stepped into the next epoch and back made its station report that epoch twice, which convicts it.
A station now also saves the epoch if its wall clock has gained over Δ on the monotonic one since its last report. That costs one sync after such a step.
Test: `a1_a_clock_that_steps_into_the_next_epoch_and_back_reports_no_epoch_twice`. It has since come to save every epoch: see [bug 23](../gauges/bug-23-false-verdicts.md).

## A clock that is a little ahead

**Cause.** Within T1's two epochs a station believed its clock. It cannot do better by listening: a clock that has drifted ahead hears the same before its tick as a right one whose links have become slower.

**Fix** (T3). A witness can tell the two apart, since a slow link only makes a position look older. So it answers a position that is ahead with the time. The station adds the round trip, and
waits while every witness's answer says that the tick is still to come. That is a bound from above, so no stall makes a report late. A step is noticed on the monotonic clock, before any witness could warn of it.

**Tests.** `t1_a_clock_that_is_a_little_ahead_signs_no_report_before_its_epoch` now passes. `clocks/fast_stations.rs` has a step, a start and a drift, a slow clock that is set right, slow witnesses, and three lying ones. Three safeguards.
The older tests of T1 and A1 now have their lying witness bear the clock out, or they would see no early report.

**Cost.** Two messages of under 20 bytes, in version 6 of the wire. Neither is sent while clocks are right. With 14 `silent` or `worst` liars and a lying witness, on `cellular` and `field` links, four simulated runs of 60 epochs
gave the very same figures before and after: all on time, p50 955 to 991 ms, p99 2.8 to 4.3 s.
A station that is over a period ahead no longer reports. One whose clock is set forward waits for one round trip, or for two periods if no witness answers.

**Tried, and not kept: a quorum's word.** If three of four witnesses could make a station wait, one liar could not bear a clock out. That was built, and is one changed line.
Three lying witnesses then told 14 honest stations to wait, and the epoch was left to two honest reports beside 14 lies: `t3_three_lying_witnesses_leave_no_honest_report_out` fails.
But a reading is promised to be in range if one witness is honest and up. To the station, three honest witnesses that say "wait" beside a liar look just like three liars beside an honest one.

So one witness that lied, or did not hear the station, still let it report up to two epochs early.

## A clock that one lying witness bears out

**Cause.** One witness's word had to be enough, since the honest one had no way to prove the time. And a witness that said nothing was taken to agree.

**Fix** (T3, `agreement/tick.rs`). It now takes two witnesses to bear a clock out. One that has not answered since a start, a step or a silence does not count, and a bound no longer lapses.
The honest witness proves the time by the stations, who have an honest majority. A station that is held signs that its clock shows the tick. Sixteen such words or reports free it, and the witness waits Δ/2 longer for its view.
That fits before the first vote, so the timetable stands, and nothing is signed or sent for it unless a clock is ahead by more than its uplink's delay.

The first sketch had two witnesses sign the time in every epoch, for 1½Δ more. It was not built: two liars could have kept their words from all, or given them early.

**Tests.** `t3_a_clock_that_a_lying_witness_bears_out_reports_no_sooner` was expected to fail, and passes. `fast_stations.rs` also has a start and a drift beside a liar, a station that hears only the liar, and a proof that is one short.
In `held_stations.rs` three lying witnesses hold all but two honest stations, on the slowest timely links, and try both views. Five safeguards.
The older tests of T1 and A1 now have two witnesses bear the clock out, or they would see no early report.

**Cost.** Version 7 of the wire. A station asks each witness the time when it starts, and after three periods without it. A held station sends each 90 bytes in an epoch, and gets up to 1.1 KB.
A lying station can say that it is held, which puts the views off by Δ/2. Where three witnesses' answers took over Δ to come down, the next report waits for one round trip, or for the proof.
Two honest witnesses whose clocks are behind, beside a lying one, can hold right clocks while fewer than 16 stations show the tick. That took three before.

In the simulator, with 14 liars and a lying witness, 480 epochs in each row. Before and after, all were on time and none was out of range. The bytes differ by under 3%.

| Links | Liars | p50 / p99 before, ms | After |
|---|---|--:|--:|
| `cellular` | `silent` | 961 / 2,769 | 961 / 2,770 |
| `cellular` | `worst` | 956 / 3,371 | 956 / 3,369 |
| `field` | `silent` | 989 / 4,214 | 988 / 4,214 |
| `field` | `worst` | 1,706 / 4,396 | 1,234 / 4,406 |

Those liars tell no lies about the time. The tests above do.

**Left.** Two witnesses that lie, or whose clocks are ahead too, still bear a clock out. That is one more than may be faulty. `t3_a_clock_that_two_witnesses_bear_out_reports_no_sooner` is expected to fail.
Only the stations' proof in every epoch would mend it, and then no report could be made while fewer than 16 stations are up, and each would be Δ later.
Two fast clocks beside 14 liars also free each other. No rule can mend that: they see just what two right clocks see beside 14 other honest stations and three lying witnesses, and those must report.
With an odd number of stations one fast clock is enough for that, by the same argument. A tester of the fix showed it, and `t3_lying_stations_of_an_odd_number_…` is expected to fail.

**Broken, and mended.** That tester also found that a real gauge's level was dropped as late if the station had been held for over twice `timeout_ms`. The simulator and the traces have no such limit.
Four honest stations that heard one witness, or whose clocks were 120 ms ahead, then never reported, and every reading was that of 14 gauges which read 400 mm high.
The station now tells its sensor how long it waited on purpose, and that time does not count. A station that wakes late from a pause still reports nothing.
At first a pause during the wait counted as a part of it, as a later tester showed. Now the wait counts only up to the time that the witnesses gave. A station that has no such time, and waits for the stations' proof, cannot tell the two apart.
The test is `test_a_station_that_waits_for_the_true_tick_still_reports_its_gauge`. Both of the tester's cases now give the honest level. The tester also measured a cost: on loopback, a clock that is 5 ms ahead sends 18% more bytes.
