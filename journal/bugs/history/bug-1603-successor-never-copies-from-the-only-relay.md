# Bug 1603: a new relay never copied the reports of the one that it replaced

**Found by** an independent test of the fix for bug 1260, which brought the runbook.

**How it showed.** A basin's only relay was replaced by replace-a-relay.md, after the witnesses had deleted their old reports. The new relay was healthy, and never got them. So step 6 never ends, and a keeper who goes on loses the only copies. By the code, the same holds where relays share the reaches by `--reaches`.

**Cause.** Step 1 names only the relays that are to run, and the new relay's `peers` come from that list.

**Fix.** Step 1 names the leaver too, step 6 says what to check, and step 7 enrols again without it.

**Test.** `test_a_relay_gets_the_reports_of_the_one_that_it_replaces` in `interop/test_replacing_the_only_relay.py`. It takes the relays to enrol from the runbook.

**Cost.** One more command.
