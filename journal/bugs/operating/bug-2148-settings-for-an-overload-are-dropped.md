# Bug 2148: a swap or a restore dropped the settings for an overload

**Found by** an independent test of the operator's tools.

**How it showed.** The new or restored witness had neither `reaches_feeding_dams` nor `max_served_reaches`, and so would have parked the dams' reaches.

**Cause.** Both wrote a configuration from the defaults.

**Fix.** `swap` copies the leaver's settings. A backup carries them, and a restore adds those that the file lacks. A newcomer that joins at its own site has nothing to copy from, so its runbook has a step.

**Tests.** `test_a_restore_and_a_swap_keep_the_settings_for_an_overload`.

**Cost.** An earlier release cannot read the backup of a witness that has these settings.
