# Bug 1012: leavers that were lost just after a shrink took the key along

**Found by** a reading of the fix for bug 1000.

**How it showed.** Six stations shrank to three, and all six were destroyed before the new sharing was made. Three seats could be rebuilt, and the old sharing takes four shares.

**Cause.** An heir inherits by its seat, and a dropped seat was in no later roster. The witnesses still held the parts of its share, and no order could name them.

**Fix.** A `rebuild` row may name a dropped station. Its seat comes back at the end of the roster, with the heir in it ([the options](../../keys/rebuilding-a-dropped-seat.md)).

**Tests.** `tests/orders/reseating.rs`, `reseat_model.rs`, and `a_dropped_seat_is_rebuilt_only_while_its_share_is_needed`.

**Cost.** One more kind of change in a roster's proof. The reach is dark until the rebuild, and is then larger than ordered, until a second shrink.
