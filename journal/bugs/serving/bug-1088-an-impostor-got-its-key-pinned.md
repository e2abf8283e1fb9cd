# Bug 1088: an impostor got its key pinned for receipts

**Found by** a review of the receipts.

**How it showed.** Whoever first answered as a relay could have a witness delete reports that no relay had.

**Cause.** A witness pinned the key of the first receipt.

**Fix.** It takes only keys that it has been told. `basin check` prints the key at a relay, and names those that a witness lacks. `basin swap` passes them on to a newcomer. Keys that were pinned stay.

**Tests.** `test_a_witness_learns_no_key_from_a_receipt_and_check_says_which_to_list`.

**Cost.** After `basin join`, one line at each witness for each relay. Without it, reports pile up, and the witness warns.
