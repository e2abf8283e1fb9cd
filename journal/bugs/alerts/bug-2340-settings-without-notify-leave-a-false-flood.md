# Bug 2340: settings that are loaded without `[notify]` leave a false flood for the agency

**Found by** an independent test of the notices.

**How it shows.** A relay notifies with `Major` mistyped as 2,000 mm. One edit mends it to 6,000 mm and takes `[notify]` out. The river goes to 2,500 mm. When `[notify]` is put back, the agency gets a `Major` alert that is `Actual` and not superseded, and no all clear. The feed never had it. That breaks the runbook's rule that a reading is judged by the settings that were loaded last. It is new since 43e9945a.

**Cause.** Only `Teller::new` loads an edition, and there is no teller without `[notify]`. So the ledger's last edition judges all the time since.

**Fix.** A relay whose ledger has editions adds each new one, with or without `[notify]`. Settings without `[alerts]` still make none, since they have no sender or status to judge by.

**Test.** `test_a_stage_that_is_mended_without_notify_warns_no_more`.
