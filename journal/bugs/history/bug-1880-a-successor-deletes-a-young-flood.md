# Bug 1880: a relay's successor deletes a flood's reports that passed the runbook's check

**Found by** an independent test of the fix for bug 1701.

**How it showed.** A relay found a flood, and the stage was then raised. The relay was replaced by replace-a-relay.md while the flood was younger than `report_days`, and step 6 printed `copied`. Once the file was that old, the successor deleted it as calm. The witnesses had deleted theirs on its receipt, so only the stopped leaver's disk had those reports.
The same befell the reports that stations had sent after an outage, with no change of settings, once the witnesses had deleted their logs of those.
A relay that is not replaced keeps them. evidence.md promises `flood_report_days` if this relay or a peer has ever found a flood in the file.

**Cause.** `copy_listed` in `relay/src/report_gaps.rs` takes a peer's finding of a flood only for files older than `report_days`. By then the leaver has gone. Step 6 compares reports, and not findings.

**Fix.** A relay notes its peers' floods of every age that it keeps, before it copies any file. Step 6 also compares `reports/held?floods=yes`.
By the code, a file that had been passed over as calm was never looked at again in that run, though the peer found a flood in it later. It now is.

**Cost.** A relay asks every ten minutes, so step 6 may take that much longer after a new finding.

**Test.** `test_a_relays_successor_keeps_a_flood_whose_stage_was_raised` in `interop/test_floods_at_a_new_relay.py`.
