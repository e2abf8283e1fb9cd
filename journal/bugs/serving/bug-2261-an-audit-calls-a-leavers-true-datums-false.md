# Bug 2261: `audit` calls the true datums of a leaver's export false (open)

**Found by** an independent test of the proof of an export's datums.

**How it shows.** A station or witness has left and still runs, and the datum changes later. `basin export` from that server returns 0, and its file is true.
`basin audit` fails, even with `--part`: "it gives levels on another datum than the reach had". Before the proof was added, such a file passed.

**Cause.** `crates/relay/src/leaver.rs` fetches no vouchers. After 6 s the export attaches the old one, and counts that as a proof.
`Proof::judge` holds every reading to that voucher's datum, even those after its date, of which it proves nothing.

**Fix to try.** Let a leaver fetch vouchers. Without the witnesses' word, call a later reading on another datum unproved, and not false. Let the export judge its own proof, and fail if that does not fit.

**Test.** `test_known_issue_an_export_from_a_leaver_passes_the_audit`.
