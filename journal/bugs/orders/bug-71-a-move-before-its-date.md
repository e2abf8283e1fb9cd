# Bug 71: a witness's move took effect before its date

**Found by** a tester of the operator's tools.

**How it showed.** After `order move` and `order send`, a witness restarted where it was, and nobody reached it again until the roster's date. When another died, every epoch was `missed`.

**Cause.** A node took each peer's entry from the newest roster, in force or not. Only connections that already existed hid that.

**Fix.** A coming roster adds peers, and changes no entry (B1). The new address is dialled from the first upkeep after the date, 2Δ after that tick at the latest.

**Test.** `b1_a_witness_that_moves_is_dialled_where_the_roster_in_force_says`.

**Cost.** A witness that is restarted at its new address too early may be out until the date.
