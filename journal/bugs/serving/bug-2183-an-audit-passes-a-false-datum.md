# Bug 2183: `audit` passes a file with a false datum

**Found by** a review of the known issues. It is what was left of [bug 1852](bug-1852-clients-take-a-sources-word-for-the-datum.md).

**How it showed.** Every reading of an export was given a datum that the reach never had, and the audit passed it.

**Cause.** No reading or page signs a datum, and the file had nothing else.

**Fix.** The export carries a voucher, the rosters before it, and the witnesses' word that there is no later one. [The decision](../../relays/proofs-of-a-datum.md) has the options.

**Tests.** `an_audit_notices_a_datum_that_the_reach_never_had`, those in `crates/relay/tests/relay/datum_proofs.rs`, and `test_an_export_proves_its_datums_and_passes_the_audit_with_no_others`.

**Cost.** An earlier release's export that names a datum passes only with `--part`, since it looks just like a forged one.

**Left.** Whoever removes every datum and the whole proof makes a file that looks like that of a reach without a datum. Whoever shows an older voucher can hide a later change, but the audit then says that the witnesses' word is lacking.
