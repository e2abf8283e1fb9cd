# Bug 1701: a half-copied file of reports passed the check before a relay's removal

**Found by** an independent test of the fix for bug 1603. The check came with the fix for bug 1260.

**How it showed.** A basin's only relay was replaced by replace-a-relay.md, after the witnesses had deleted their old reports. The link to the leaver failed while the last old file was being copied. The new relay was healthy, and its `reports/held` had all of the leaver's, so step 6 was met. But only the leaver had that file's later reports, and step 7 stops it.

**Cause.** `reports/held` (`held` in `server/src/reports.rs`) lists each stretch of 720 epochs of which the relay has any report. `copy_listed` in `relay/src/report_gaps.rs` copies 40 epochs at a time, so a file is listed after the first of its 18 answers. By the code, a slow link is enough for a while, and so is one late report from a witness in that stretch.

**Fix.** Step 6 gives a script that compares both relays' reports, by epoch and station. A relay's own word that it has finished copying would be cheaper, but needs a new answer in the API.

**Test.** `test_a_relay_may_go_only_once_its_successor_has_its_reports` in `interop/test_half_copied_reports.py` runs the runbook's own script.

**Cost.** The check downloads all reports from both relays, in 18 requests to each for each file. It also lists reports that a relay does not copy by design, and the operator must then keep the leaver's data.
