# Bug 1005: a step that was called cancelled was enacted later

**Found by** an independent test of keys and membership.

**How it showed.** The witnesses lost power while they voted on a shrink. `basin swap` gave up, and said that its steps were cancelled. The shrink was enacted when the last witness came back.

**Cause.** The command took a step's expiry for its end, but a lock outlives the expiry. It also trusted a later list that the witnesses only held.

**Fix.** A command says `cancelled` only once it holds a record that adopts a later list or is dated after the expiry. Otherwise it says that one step may still be enacted, and `send` says so of a lapsed step too.

**Tests.** `a_command_says_cancelled_only_once_the_witnesses_have_settled_a_later_record`.

**Cost.** None.
