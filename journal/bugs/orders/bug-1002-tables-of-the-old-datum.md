# Bug 1002: tables of the old datum were enacted on the new one

**Found by** an independent test of keys and membership.

**How it showed.** Two plans were signed together. One changed the datum, and the other corrected tables on the old datum. The reach then signed a level that was 300 m off. A first datum that was planned before a growth silenced the newcomers in the same way.

**Cause.** A calibration did not say which datum or stations it was planned for.

**Fix.** The signed step states its premise, and the witnesses skip it if that fails. `send` refuses it beforehand, which also covers steps that an earlier release has signed.

**Tests.** `o11_tables_of_the_old_datum_are_skipped_on_the_new`, `o11_a_datum_that_was_planned_before_a_growth_silences_no_newcomer` and `tables_that_were_planned_before_a_datum_are_neither_sent_nor_carried_over`.

**Cost.** A calibration's conditions have a new encoding, which earlier programs cannot read. Other steps keep their bytes.
