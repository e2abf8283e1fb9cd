# Bug 68: the wait for late reports could be cut short (partly open)

**Found by** a tester of the fix of [bug 7](bug-07-late-reports.md), with real processes.

**How it showed.** Among 14 liars, three honest stations stalled over the tick, and the reading was 400 mm out of range though their reports came before the last call.

1. Two witnesses' clocks were 2 s ahead, and the stall was 700 ms. One such clock and a lying witness would do as well.
2. There were seven witnesses, and the stall was 1,600 ms. Another Δ does the same.

**Causes and fixes.**

1. Two witnesses make a result, each by its own clock, and stations took their word for the wait. Now a station takes a result on reports that are not conclusive only with a quorum's word that they hold and await no others (A9).
   Witnesses give that again at the last call. Δ after its own last call a station does without a quorum, unless two witnesses name an author that is left out.
2. An attempt takes no report after its start, and only at the defaults did one start at the last call. Now one always does (A8).
3. A lead of the tester's: a witness with conclusive reports asked for no wait, and liars could then convict themselves and leave them inconclusive. That leaves fewer lies on either side than honest reports,
   so it could move a reading only with flagged gauges among those. A witness now asks whenever somebody is late. A set that stays conclusive still waits for nobody.

**Tests.** In `waiting.rs`: `a9_witnesses_whose_clocks_are_ahead…` and `a8_a_report_counts_until_the_last_call…`. The unit tests `a9_an_inconclusive_result_needs…` and `a8_liars_that_convict_themselves…`.
The liar `late-reveal` aims by the new timetable. One unit test, `a11_a_failed_first_view…`, now gives its station the witnesses' word; its assertions stand.

**Cost.** One more `Awaited` from each witness to each station, in an epoch that is open at the last call. No format changes, and no time is lost at the defaults.
With other settings an epoch that waits takes up to one attempt longer: 425 ms with seven witnesses. Where no whole attempt fits before the last call, the second view begins that much later.

**Two more ways,** found by a tester of that fix, with real processes and stalls of 700 ms.

4. Three witnesses' clocks were 2 s ahead, or two beside a dead witness. The reading was 400 mm out of range again, since their words of the last call went by their own clocks.
5. The fix itself lost epochs. With two such clocks and no liar, the stations refused the fast pair's early result. The other pair signed another, and two results stop everybody.

Both came of a witness that ends its wait by its own clock. One that is over Δ ahead of 15 stations' clocks (T2) now takes the last call by theirs (A8).
Its attempts keep their times, and conclusive reports still wait for nobody. Liars cannot bring that time forward, since one of the 15 is honest.
Test: `a8_a_witness_waits_until_the_stations_clocks_have_reached_the_last_call`.

That costs a fast witness up to one attempt past the last call. If three are about 2.5 s ahead or more, their deadline comes first, and an epoch that has to wait is missed.
Liars that claim slow clocks can lengthen a wait, if two honest stations are also late at two ticks running: by the shorter of those delays, and up to one attempt.

**That fix lost epochs with right clocks and no liar,** as a tester of it found with real processes. At each tick the stations' packets to two witnesses were lost for 200 ms, and three stations reported just after the last call.
A position rides with the report, so those two took late packets for slow clocks, and waited one attempt more. The pairs signed two results, and the epoch was missed.

Now a witness that seems over Δ ahead asks the other witnesses for the time, with its position, 2Δ after the tick. It goes by the word of two, if that is later and under two periods old (A8).
One of the two is honest, and vouches only for what 15 stations have borne out. So the time is still one that an honest station's clock has reached, and no wait is cut short.
That costs one `Time` from each other witness in such an epoch. No format changes. Test: `a8_late_packets_at_the_tick_do_not_split_the_last_call`.
Each station's best claim of the last minute was weighed. It fails once the loss has lasted a minute.

**A wrong reading was left,** which a tester of these fixes showed on real processes. The stations and three witnesses were 2 s ahead, and the stations' clocks were set right first.
For two epochs the witnesses still went by the stations' older claims, and a stall of 700 ms among 14 liars gave a reading 400 mm out of range.

**The rule that replaced the last two fixes.** Both guessed the stations' time from earlier epochs. What a reading needs is this: *a set that lacks an awaited report gives a result only
if it has all that an honest witness held after 16 stations had had the whole wait, in that epoch.* Now a witness goes by evidence of just that (`agreement/last_call.rs`).

- A station has had its wait if it says so, Δ before its last call, or if its report came that long ago by the witness's monotonic clock. The first serves stations that were late at the tick,
  and the second those that stall at the last call. No wall clock can bring either forward, and a slow link only makes it late.
- It takes 16 stations, where the guess took 15. So one honest clock that is left ahead beside 14 liars does no harm. Two such, with three fast witnesses, look just like 14 late stations ([bug 59](bug-59-as-many-lies-as-truths.md)).
- A witness tells the others what it held when its wait was over. One that hears the stations late ends the same attempt on the word of two, so the pairs sign one result.

The lead, and the witnesses' question about it, are gone from `clocks.rs`. A station that refuses a word which comes early was weighed. It cannot tell when a word was sent, and those epochs would be missed.

**Tests.** In `waiting.rs`, `a8_fast_witnesses_wait_for_stations_…` and `a8_two_witnesses_that_hear_everybody_late_…` were expected to fail, and pass. New are `a8_fast_witnesses_wait_to_the_very_…`,
`a8_witnesses_whose_clocks_step_ahead_…`, `a8_stations_that_are_all_late_…` and `a8_two_witnesses_that_always_hear_…`.

**Cost.** Two new messages of a few bytes, only in an epoch that is open near the last call. The messages are now version 6. While liars are silent and an honest station is stalled
from the tick to the last call, the wait lasts until it is back, and up to 3Δ more. Nothing could be signed without it anyway.

**Left: no wrong reading.** Two pairs of witnesses can still sign two results, if a report comes just after the last call. One pair must hear the stations over Δ late, at the tick and at the last call, and the other pair over 2Δ late.
Or, by reading, its clocks are ahead, so that its attempts fall between the other's, and one more report comes just before the last call. `a8_two_witnesses_that_are_far_…` is expected to fail.
Stations could take the first result though the second pair names a report that it lacks. But they cannot tell that this report was late, so that would trade a missed epoch for a wrong one.

**An epoch that was not signed stayed `unknown`** while two of four clocks were 2 s ahead. All four prevoted `missed`, but the fast pair's round 0 was over before the others did, and later rounds never meet (C3).
If every witness has prevoted `missed` in round 0, no level can be locked there or later. So a witness now precommits that up to a period late (C2). It costs no format, and one more precommit at most.
`c3_an_epoch_is_settled_as_missed_though_two_witnesses_clocks_are_ahead` was expected to fail, and passes.

A quorum of prevotes would do within the bounds. But with two liars a late precommit could then split a slot on a timely network, which the waits of C2 now prevent.
So the others must agree too, but for one that has gone unheard for two periods. Within the bounds the quorum makes that safe. Beyond them, on a timely network, such a witness is down and has prevoted nothing.
`c3_an_epoch_is_settled_though_two_witnesses_are_ahead_and_a_third_is_down` was expected to fail, and passes. It costs nothing.

If the fourth witness has just died, withholds its prevote, or has prevoted a level, the epoch is still `missed` only once the clocks are set. To the others that is an honest witness which two liars may yet lead to a level.
One of the two cases must lose, and `unknown` denies nothing. `c3_…_and_a_third_has_just_died` is expected to fail.
