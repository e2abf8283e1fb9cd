# Bug 208: a relay judged a reading by the stages of the old datum

**Found by** an independent test of the clients.

**How it showed.** A relay that was cut off across a calibration raised a false major flood at 301 m, or gave a false all clear. A page that was open did likewise.

**Cause.** Readings came before their roster, and the newest known roster was taken to hold for ever.

**Fix.** Alerts and pages go by the newest reading whose scale is known. `latest` names its scale in a header, and a page that finds another than its own loads itself anew.

**Tests.** `a_reading_that_comes_before_its_calibration_is_not_judged_by_the_old_stages`.

**Cost.** Without reports, an alert for a step of over 100 mm waits for a round trip, or for some seconds if no quorum answers.
