# Bug 63: two of four witnesses (open)

**Found by** the reviews of the last release.

**What happens.** With two down, nothing is signed. Two that lie can have a signed epoch called `missed`. With lying stations and a partition they get two readings signed.

**Why it is forced.** Call the witnesses A, B, C and D. The brief wants a reading from 16 stations of which 14 may lie, one reading at most, and `missed` when the stations are gone.

1. *Two down.* Say that A and B sign with 16 stations while C and D are silent. They see the same if C and D are only cut off, with two other honest stations and the same 14 liars.
   Then C and D sign too, and there are two readings with no lying witness.
2. *Two that lie.* One witness may be down, so A, B and C must decide without D, and A, B and D without C. If A and B lie, and C and D are apart, both happen at once.
   One side can sign while the other says `missed`, or signs another level.

**Tries to refute it.**

- *Let two witnesses sign if nearly all stations agree.* With 29 stations, such a reading shares an honest station with any other, so it is unique. But `missed` needs no station.
  A and a lying B would sign while B, C and D settle `missed`. That trades two crashes for a false `missed` by one liar, which is borne today.
- *Ask all four witnesses.* That bears three liars, and one crash stops the reach.
- *Ask the stations before `missed`.* Dead stations cannot answer, and that is when `missed` is owed. Those that answer may be the 14 liars.
- *Use timing.* That is done. With one honest witness and 16 timely honest stations, three lying witnesses get no second reading (`a3_to_a9_three_lying_witnesses_…`).

So only the number is not forced. It takes `3f + 1` witnesses to bear `f`, and `--witnesses 7` bears any two.

**Tests,** in `adversary/tests/attacks/two_witnesses.rs`. Three are expected to fail: `c2_a_reach_signs_with_two_of_four_witnesses_down`, `c2_two_of_four_witnesses_get_no_second_reading`
and `c2_two_of_four_witnesses_deny_no_reading`. `c2_seven_witnesses_bear_two_that_are_down_or_lie` passes the same three scenes.
