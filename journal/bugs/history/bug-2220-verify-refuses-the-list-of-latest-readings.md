# Bug 2220: `verify` refuses the answer of `/v1/latest`

**Found by** an independent test of the clients, as a lead.

**How it showed.** `basin verify` called a saved answer of `/v1/latest` malformed. history.md says that it takes outcomes as HTTP gives them.

**Cause.** Each entry holds its outcome in the field `latest`, which `claim_of_its_kind` did not know.

**Fix.** It takes the outcome from there, if both name one reach, and passes over an entry without one.

**Test.** `a_list_of_latest_readings_and_a_dams_message_of_quality_6_are_read` in `read/verify/json.rs`.
