# Bug 2102: a leaked enrolment file cannot be replaced beside a closed reach

**Found by** an independent test of the runbooks under systemd.

**How it showed.** r03 was closed, and all its witnesses were replaced. For a leaked enrolment file, join-a-site.md says to delete it and to run `basin enrol desk --relays …`. That failed with `no witness proves that desk/r03.pem is the key`, and wrote no file, so no site can join.
The error advises to start a witness, of which none is left, or to delete the key, which leads to [bug 2101](bug-2101-a-restored-desk-passes-a-backup-without-a-closed-reach.md). To copy the key into a restored desk gives the same error.
While a witness of the closed reach still answers, the command works.

**Cause.** `Reach::fetch` in `joining/enrolment.rs` hands out a key only if a witness proves it, or the last enrolment file had it.

**Fix.** `enrol` takes a closed reach's proof from the relays if no witness gives it. The proof is the witnesses' settled record, so a relay is trusted with nothing.

**Test.** `test_a_leaked_enrolment_is_replaced_beside_a_closed_reach`.
