# Bug 89: a founder held the founding up, and nobody named it

**Found by** a tester of the fix of [bug 10](bug-10-silent-founders.md).

**How it showed.** One liar acknowledged to each witness just the 16 dealings that that witness had got first. Each leader's result was refused by the others.
After 20 minutes there was no key, and `status` named nobody, in 5 seeds of 5.

**Cause.** A witness named those who were silent on its own oldest 16 dealings. To prevote, it needs their word on the leader's 16.

**Fix** (`keys/planner.rs`). It also names a founder that is silent on any usable dealing that it has held for 20 s. An honest founder answers them all, and its complaint makes a dealing unusable.
A word on another plan made a witness forget the last, so a liar could have taken its word back for the moment of each vote. While a founding's plan is under way, that word now stands.

**Tests.** `k4_a_founder_that_gives_each_witness_another_word_is_named` in `adversary/tests/attacks/founders.rs`, and `k4_a_founder_cannot_take_its_word_back`.
They fail with the safeguards `k4-awaited-on-every-dealing` and `k4-word-is-not-taken-back` taken out.

**Cost.** Such a liar is named only after 20 s. No format changed.
