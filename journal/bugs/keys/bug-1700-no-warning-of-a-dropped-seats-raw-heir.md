# Bug 1700: no warning said that the heirs of dropped seats would report raw stages

**Found by** an independent test of the fix for bug 1600. It came with the fix for bug 1012.

**How it showed.** A reach of seven had tables and no datum. It shrank to three, and every station was lost before the new sharing. A list rebuilt all seven seats, with tables only for the three that had stayed. Nothing warned, and the level went from 303,000 mm to 2,378 mm. Without the shrink, the same list warns four times that an heir `gets no table`.

**Cause.** `warn_of_raw_newcomers` in `authority/calibrations.rs` asks whether the leaver has a table in the present roster. The shrink has taken that table out. Its other rule, for added seats, looks only at `Resize`.

**Fix.** The warning asks a dropped seat's last roster for its table. If it had none, its heir counts as an added station.

**Test.** `test_a_list_warns_of_dropped_seats_heirs_without_tables` in `interop/test_heirs_without_tables.py`.
