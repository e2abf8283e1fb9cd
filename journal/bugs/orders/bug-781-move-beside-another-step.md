# Bug 781: a witness moved beside a wrong clock or a cut link, while another step waited

**Found by** the fix of bug 617, which left it open.

**How it showed.** With a wire version waiting, or a witness being added, w2 was moved though w1's clock was wrong. Epochs were missed while it travelled.

**Cause.** A witness could object only by withholding its word, which the other step needed.

**Fix.** It always gives its word, and says in it if it can spare nobody. A new field would change the wire format, so a value of `whole_before` that no reach can have says that. Refusing the vote instead was rejected: fit leaders would propose the move for ever, ahead of pages.

One word still serves all moves and removals that are in turn. Among seven witnesses, a dead one's removal so lets a living one's move pass beside a third with a wrong clock.

**Tests.** `o5_a_move_waits_for_a_working_quorum_whatever_else_waits`.

**Cost.** None.
