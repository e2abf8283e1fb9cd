# Bug 1829: a resize could drop seats that no longer fitted back in

**Found by** the design of [rebuilding a dropped seat](../../keys/rebuilding-a-dropped-seat.md).

**How it showed.** Five stations became 64, of which one was old. With the leavers destroyed before the new sharing, no heir had a seat, and the key was lost.

**Cause.** A dropped seat comes back at the end of the roster, which has 64.

**Fix.** The desk refuses a resize whose old stations and newcomers number over 64. The step names its resulting size, so it applies to no larger roster. The model shows that room for all but one seat is too little.

**Test.** `a_resize_is_planned_only_if_every_dropped_seat_could_be_rebuilt` in `crates/basin/src/authority/draft/tests.rs`, and `a_resize_must_leave_room…` in `crates/protocol/tests/reseat_model.rs`.

**Cost and what is left.** Such a change takes swaps, or two lists. Witnesses still enact such a step if an earlier release has planned it.
