# Bug 159: a fast clock had a witness count as emptied for a year

**Found by** a tester of the core, on real processes.

**How it showed.** Two witnesses had each once started on an empty disk, with a clock that was a year ahead for 3 s. Much later one of them was restarted beside a dead witness and a dead station.
The epochs of that restart stayed `unknown`, and no page came. No answer was wrong.

**Cause.** A node dates the loss of its disk by its clock, saves that, and only ever moved it on.

**Fix** (C5). No loss is later than the present start. So a node puts a later date back, once it has heard a quorum of witnesses, and has an outcome from since the start and none just ahead of its clock.
It goes no further back than its mark allows ([bug 157](bug-157-loss-dated-too-early.md)), and moves on again if the clock does.

**Test.** `c5_a_loss_that_a_fast_clock_has_dated_holds_up_no_later_restart`, with a safeguard. The tester's case passes.

**Cost.** One write. No format changes.
