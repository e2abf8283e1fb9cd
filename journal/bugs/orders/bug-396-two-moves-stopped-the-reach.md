# Bug 396: a second witness was moved before the first had arrived

**Found by** an independent test of keys and membership.

**How it showed.** Both moves were enacted. When the stations next dialled, the reach stopped.

**Cause.** Old links outlive a move, so the first witness still said that it was ready.

**Fix.** A moved witness counts only once 16 stations' links have come up since the move's date, and warns until then. Closing the old links was rejected: a reach with one witness would stop at once.

**Tests.** In `adversary/tests/orders/witnesses.rs`: `o5_a_second_witness_moves_only_once_the_first_has_arrived`.

**Cost.** A witness whose address is only renamed must be restarted too.
