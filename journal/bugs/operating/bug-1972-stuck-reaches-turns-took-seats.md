# Bug 1972: the turns of stuck reaches took seats from reaches that sign

**Found by** an independent reading of the changed tests.

**How it showed.** With 106 places, 100 sound reaches and 100 stuck ones, only 91 had a seat.

**Cause.** The fix of bug 1743 gave stuck reaches their turns out of the same share as the others.

**Fix.** The reaches that can sign are seated as if no stuck ones existed. Those get what is left, or else a least share on top.

**The cost.** That share exceeds the places by a twentieth, or by up to 14% with eight places or fewer. Many stuck reaches get only every second or third turn.

**Test.** `l3_a_reach_that_cannot_sign_keeps_no_place_from_one_that_can`.
