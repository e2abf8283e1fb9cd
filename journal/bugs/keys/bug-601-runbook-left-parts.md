# Bug 601: the runbook left a removed witness's parts on its disk

**Found by** an independent test of the operator's tools.

**How it showed.** After step 5 of `replace-a-witness.md`, `identity.r01.parts` still held a part of every station's share.

**Cause.** The spare copy beside the identity is newer than the command.

**Fix.** The command covers it, and follows a `data` that is a link.

**Tests.** `the_runbook_destroys_every_secret_of_a_witness` runs the runbook's own command.
