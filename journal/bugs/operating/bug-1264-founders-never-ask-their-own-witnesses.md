# Bug 1264: a reach on new witnesses is never founded

**Found by** an independent test of the operator's tools.

**How it showed.** `r02` was added by add-a-reach.md, with `--witnesses w6,w7,w8,w9,w10`, as a second group needs. Its founders logged `none shows a charter of r02` for ever. `basin status` said `Start them`, though they ran. commission-a-reach.md says that no station needs a second visit.

**Cause.** `Applicant::fetch_charter` in `joining/applicant.rs` asks only the witnesses of the enrolment with which the station joined. `basin enrol` lists the seated witnesses, and those do not take the new charter.

**Fix.** `basin join` leaves a witness the charters of the enrolment's other reaches, and the witness hands those out too. A founder checks the authority's signature as before. Listing confirmed witnesses in the enrolment would have helped only founders that join after them.

**Tests.** `test_a_reach_is_founded_on_witnesses_of_its_own`.

**Cost.** A witness keeps one small file for each reach that it does not serve. `basin join` must be run at an old witness too, as the runbook says.
