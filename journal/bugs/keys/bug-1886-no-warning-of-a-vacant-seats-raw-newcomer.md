# Bug 1886: no warning says that a vacant seat's newcomer will report raw stages

**Found by** an independent test of the fix for bug 1700.

**How it showed.** A reach of five had tables and no datum. Three seats in turn were vacated, and then filled without a table. Nothing warned, and the level went from 303,000 mm to 2,776 mm. Without the `vacate`, the swap warns that its newcomer `gets no table`.

**Cause.** A `vacate` takes the table out of the roster, as a shrink does. `warn_of_raw_newcomers` in `authority/calibrations.rs` asks an earlier roster only for a dropped seat.

**Fix.** The warning asks the last roster that seated the leaver, whether it is still seated, was vacated or was dropped.

**Test.** `test_a_vacant_seats_newcomer_without_a_table_is_warned_of` in `interop/test_vacant_seats_tables.py`.
