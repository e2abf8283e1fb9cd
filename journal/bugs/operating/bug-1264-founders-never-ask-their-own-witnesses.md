# Bug 1264: a reach on new witnesses is never founded

**Found by** an independent test of the operator's tools.

**How it showed.** `r02` was added by add-a-reach.md, with `--witnesses w6,w7,w8,w9,w10`, as a second group needs. Its founders logged `none shows a charter of r02` for ever. `basin status` said `Start them`, though they ran. commission-a-reach.md says that no station needs a second visit.

**Cause.** `Applicant::fetch_charter` in `joining/applicant.rs` asks only the witnesses of the enrolment with which the station joined. `basin enrol` lists the seated witnesses, and those do not take the new charter.

**Fix.** Open. Have `basin enrol` list confirmed witnesses too, and have the runbook join those first. Or let every witness hand out each charter of the enrolment. `basin charter` should warn if none of a reach's witnesses is in the enrolment.

**Test.** `test_known_issue_a_reach_is_founded_on_witnesses_of_its_own`. It passes after `basin enrol --witnesses`, if that comes before the founders join.
