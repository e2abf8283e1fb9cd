# Bug 344: a reload forgot a warning that could not be saved

**Found by** an independent test of the relay and its clients.

**How it showed.** After a failed save and a later SIGHUP, the all clear did not end "Major flood".

**Cause.** A failed save was not tried again, and a reload read the file. The directory was not synced either.

**Fix.** A reload carries on from memory. A failed save is tried each second, and `/healthz` warns meanwhile. Reaches save one at a time, so a stalled `pin_dir` holds one thread.

**Tests.** `an_alert_that_cannot_be_saved_outlasts_a_reload_and_is_saved_later`.

**Cost.** One more sync for each alert.
