# Bug 2363: a witness that restarts on a lossy link parks nearly every reach

**Found by** an independent test of the fix of bug 2040.

**How it showed.** Every path loses 12% of its packets, and all 12 reaches are on time. Two witnesses restart, at once or after ten epochs. Every reach is on time again, and then just those two park for their link. Eleven reaches lose about eight epochs each before they return. Without the loss, no epoch is lost. At 7%, one of the two parked, which cost nothing. Before the fix they parked too, and for longer.

**Cause.** By the code, and not traced: `Usual` in `parking/usual.rs` is kept only in memory, and is zero for six periods after a start. So the harmless loss counts as unusual. `is_far_too_little` may then blame the link while every reach is on time, and a review that blames it teaches nothing.

**Fix.** Open. A witness could save the usual loss, or blame its link only for late reaches until it has learned that figure.

**Test.** None yet. The scene takes 90 seconds and rests on random loss.
