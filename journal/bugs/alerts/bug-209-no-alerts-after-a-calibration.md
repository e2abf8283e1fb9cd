# Bug 209: a calibration silenced flood alerts until somebody converted the stages

**Found by** a trial of the runbooks, and an independent test of the clients.

**How it showed.** No alert was raised or ended meanwhile. Converting the stages too early let a standing warning expire, and converting them within the hysteresis gave an all clear.

**Cause.** A reading on another datum counted as silence, and the readings behind a warning were forgotten.

**Fix.** The relay converts the stages through the signed tables. Stages that are edited early wait for their datum. A warning is renewed from its own reading, and its stage keeps its hysteresis.

**Tests.** `a_relay_converts_its_flood_stages_to_a_new_datum`, `a_warning_is_renewed_though_no_reading_is_on_the_stages_datum`, and `a_stage_keeps_its_hysteresis_across_a_calibration`.

**Cost.** A change of datum costs the relay one reload.
