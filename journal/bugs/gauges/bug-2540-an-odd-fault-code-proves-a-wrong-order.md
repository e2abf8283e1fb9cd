# Bug 2540: an odd fault code proves a wrong byte order

**Found by** an independent test of the fix of bug 1422, and listed as a known issue.

**How it showed.** An unchecked `u16` gauge with the wrong order sent the code 0x8A01. That passed as 394 mm and was saved as a check, so 1,036 mm then passed as 3,076 mm for good.

**Cause.** One value that is nonsense in every other order was a proof, and no list of codes can be complete.

**Fix.** The next different level must bear that value out: it is clear too, or within 100 mm. A right order meets that at the river's first move, even if the new value is itself in doubt, which answers the objection in bug 1422 to demanding several clear values. The waiting value is saved in `identity.byte-order`, so a restart loses nothing.

**Cost.** A right station whose very first move is over 100 mm, to a value in doubt, withholds such values until it has seen a clear one and the next. Its registers are those of this bug. A station that follows the manual has had its staff gauge compared, or was upgraded, and never waits.

**Still open.** The code itself passes as 394 mm while it lasts: to withhold it would silence every right and unchecked station on still water. Two different odd codes in a row are a proof, and so is one at the moment of `basin join` without `--staff-mm`. An order that was wrong before the upgrade stays wrong, since a check at the upgrade would silence right stations.

**Tests.** `test_an_odd_fault_code_proves_no_wrong_order`, `an_odd_fault_code_proves_no_wrong_order_even_after_a_restart` and `a_right_order_is_checked_by_the_rivers_next_move`.
