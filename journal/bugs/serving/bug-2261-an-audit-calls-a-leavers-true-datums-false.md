# Bug 2261: `audit` calls the true datums of a leaver's export false

**Found by** an independent test of the proof of an export's datums.

**How it showed.** A station or witness has left and still runs, and the datum changes later. `basin export` from that server returns 0, and its file is true.
`basin audit` fails, even with `--part`: "it gives levels on another datum than the reach had". Before the proof was added, such a file passed.

**Cause.** `crates/relay/src/leaver.rs` fetches no vouchers. After 6 s the export attaches the old one, and counts that as a proof.
`Proof::judge` holds every reading to that voucher's datum, even those after its date, of which it proves nothing.

**Fix.** A leaver fetches vouchers. Without the witnesses' word, the audit calls a reading on another datum unproved if it is later than the voucher's date. The export judges its own proof by the audit's code, and fails unless the proof fits.

**Tests.** `test_an_export_from_a_leaver_passes_the_audit` and `an_export_with_an_old_voucher_fails_and_its_later_datum_is_unproved_and_not_false`.
