# Bug 177: an order moved or removed a witness that the reach could not do without

**Found by** reading, and then run on real processes. It is the offline part of bugs [143](bug-143-move-without-a-look.md) and [164](bug-164-a-witness-that-no-peer-reaches.md).

**How it showed.** One witness of four was dead. `order move` of another was signed and sent, and the reach stopped while that one was between its addresses. With a wrong address it would have stayed so.
With one of three dead, `order remove-witness` of another left one live witness of two. Nothing was signed from then on, and no receipt could be had for a roster to undo it.
A removal from four or five cannot do that: the quorum that gave the receipt is still one without the leaver.

**Cause.** The signer never looked at who had answered for the receipt.

**Fix** (`Register::loses_quorum`). The receipt holds the signed reports of those that answered. Without the witness that moves or leaves, they must be a quorum of the next roster.
As with `move`, a reach that has too few witnesses for that ever to be so is not held to it. A dead witness may itself be moved or removed.

**Test.** `r1_no_order_moves_or_removes_a_witness_that_the_others_cannot_do_without`. The first case was run again: both orders are refused, and the reach goes on signing.

**Cost.** Beside a witness that is dead, or withholds its report, no other of four can be moved until that one is back, swapped or removed. That was already so for `move`.

**Limits.** A witness may die after the receipt is fetched. A report does not show that the stations reach its witness.
