# Bug 754: a relay that started with a mistyped datum raised no alert, and was healthy

**Found by** a review of the documented limits.

**How it showed.** Its feed was empty in a flood, the cache served that feed, and `basin fleet --check` passed.

**Cause.** The earlier stages were kept only in memory, and their lack was only a warning.

**Fix.** The relay saves its last usable stages, so a restart does what a reload does. Without any it steps back behind the cache, and its `/healthz` is 503, which fails the check at a desk. Guessing that the reach's present datum was meant would raise false alerts from stages that were edited ahead of a calibration.

**Tests.** `a_relay_that_starts_with_a_mistyped_datum_keeps_its_earlier_stages_or_steps_back`, `a_desk_names_a_relay_that_can_raise_no_alert`.

**Cost.** One more file in `pin_dir`. A new reach whose stages name its coming datum makes the relay unhealthy from its first reading until its calibration.
