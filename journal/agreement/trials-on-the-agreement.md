# Trials at the agreement's remaining faults

Each of these was built or reproduced in the simulator, and none changed a rule. The bar was that 14 liars and one witness must not be able to block or delay an epoch on timely links.
Every case keeps a test that is expected to fail.

## A stall of the only honest witness gives two readings

**The rule tried.** A station's echo asks for an answer from each witness whose prevote the proposal lacks. That witness agrees if it holds the proposal and has backed no other level, and then prevotes no other.
The station waits up to 1,875 ms for the answer. It stops sooner at 2,700 ms after the tick, which leaves time for 14 spoilers, and 2Δ before the deadline. It does not wait for a witness that left its last question unanswered.

Three lying witnesses proposed two levels just as the honest one stalled, at each tenth of a second of an epoch:

| | Without the rule | With it |
|---|--:|--:|
| Moments that gave two readings, with a stall of 0.4 s | 49 of 49 | 11 of 49 |
| The same, with 1.5 s | 49 of 49 | 33 of 49 |
| A healthy epoch, at the median of 20 | 524 ms | 525 ms |
| The epoch in which a witness dies | 611 ms | 2,323 ms |
| One witness withholds its prevote and answers 2 s late, at the median of 20 | 525 ms | 2,245 ms |
| A station's messages in such an epoch | 14 | 31 |

No epoch was late. The times are for 30 stations on `cellular` links. In runs among `patient` liars the wait never came into play, so they show nothing of its effect on strikes (S7).

**Why it was dropped.** The liars choose the moment, so they still get two readings. Meanwhile one witness could slow every epoch fourfold, where now it slows only its own.
Some such moment must remain, since a stalled witness looks like a dead one, beside which the epoch is owed on time.

**Test.** `known_issue_a_stall_of_the_only_honest_witness_…`.

## Three lying witnesses leave reports out

**The rule tried.** A witness answers an echo with the reports that the proposal lacks. Until the deadline, a station gives no share for a level that is not sound for all the reports that it has seen.

That stopped the attack of `known_issue_three_lying_witnesses_that_leave_reports_out_…`. But one lying witness then showed the stations reports that the lying stations had kept from the honest witnesses.
Ten epochs of ten took 5,142 ms, for 723. A refusal that did not lapse would have stopped the reach.
A station cannot tell the two apart: in both it sees a proposal from one camp, and one witness that shows it the other camp.

## An epoch that stays open is published late

Outages and restarts no longer cause it ([bug 501](../bugs/agreement/bug-501-an-outage-used-up-the-wait.md)). What is left takes an epoch that cannot be settled while five later ones can.

**The rule tried.** C6 waits for an open epoch without end. That kept the order in `known_issue_an_epoch_that_is_settled_a_minute_late_…`.
It failed ten other tests of `open_epochs.rs` and `lost_locks.rs`, in which readings must go on beside an epoch that cannot be settled.

To close such an epoch on the word of 29 stations ([case 9](../testing/limits-checked.md)) was not built. It is a second kind of proof of `missed`, which disks, relays and the wire would all have to carry, and two silent stations defeat it.

## Liars make up the 16 who sign

There is no rule to try. `no_rule_is_exact_in_every_run_…` shows that a run with 16 honest stations and one with eight have the same bytes, and the first is owed a reading.

## A steep flood, between one and two tolerances

[Case 2](../testing/limits-checked.md) said that no promises conflict there. It left one out. Let nine gauges read 0 and seven read 600 mm.
Any level under 100 mm breaks the tolerance if two of the seven are the only honest ones. Any level over 0 is out of range if the seven are the only liars, who must be outvoted on any network. So the epoch must be missed.

`a_steep_flood_is_missed_only_where_…` tries each list of 16 to 30 reports at four levels 300 mm apart, with up to 14 at each. In 1,064 a sound level exists and is not signed.
In 840 of those, most reports lie to one side of it, so it would be wrong where the honest outnumber the lies. In the other 224 exactly half do.
To sign those would let liars turn a miss into a wrong level whenever they are as many as the honest, and the contract names the miss as the tolerance's price.

## Liars use the overtime to make an epoch late

On links of 70 ms, pairs of liars skipped their reports in turn while honest gauges differed by 300 mm, and another liar spoiled each attempt.
The first epoch took 6,483 ms. The next six took 4,523 ms, since the spoilers then had strikes.

No rule of waiting keeps both promises. At the last call, two missing stations are either liars or stalled honest radios, and the bytes are the same. If they are liars, the signing must begin by 2,175 ms to get past the other twelve.
If they are honest, the 14 liars would complete that signature at once, for a wrong level. Basin prefers the late reading.
A way of signing that no liar can spoil would end the conflict.

**Test.** `known_issue_liars_that_force_the_overtime_…`.

## Other late epochs

**A reach's first epochs** have no fault of their own. On links of 60 to 70 ms, `patient` liars made the first epoch take 4,299 ms, and no later one of 24 over 2,730.
Liars that first lied in the thirteenth epoch made that one take 4,307 ms. So the cause is their clean record, as in [bug 52](../bugs/agreement/bug-52-worst-liars-on-stalling-radios.md).

**A witness's restart** loses no strikes. With one every four or five epochs, no epoch after the first took over 2,700 ms.

**A cut of every first link** cost two epochs in each of two runs on busy cores, among `patient` liars with the interface down. The loss of three was not reproduced.

**Seven witnesses, or a longer Δ,** can be late only if every hop takes nearly the whole of Δ/2. A last call that is Δ/2 sooner should mend that, but would count fewer stalled reports than the tests in `waiting.rs` demand.

**Weak settings** still get a warning from `init`, and no refusal ([bug 304](../bugs/operating/bug-304-sizes-taken-without-a-warning.md)). The contract lets a rig choose any size, period and Δ, and refuses only `--witnesses 0`.
Reaches of five or seven stations with periods of a second are the usual way to test, and both warnings apply to them.
