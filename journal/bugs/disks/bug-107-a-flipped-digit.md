# Bug 107: one flipped digit in a mark kept a node from starting

**Found by** a reader of the fix of [bug 85](../keys/bug-85-the-old-pin.md), and then shown in a test.

**How it showed.** With one digit changed in `identity.r01.charter`, a node refused to start. It said that its key was pinned under another charter, and how to delete that.

**Cause.** Damage was recognised only if the mark was no digest any more.

**Fix** (`node/src/keys.rs`). A mark that has half of its own 32 digits in place is damaged, and is written again. Another charter's has that by chance less than once in 10^10.

**Test.** `a_damaged_mark_does_not_make_a_pin_another_charters` has that case too.

**Cost.** None.
