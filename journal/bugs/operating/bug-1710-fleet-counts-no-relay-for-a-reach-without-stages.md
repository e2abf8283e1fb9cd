# Bug 1710: `fleet --check` failed for a reach without stages while one relay was dead

**Found by** an independent check of promise P103.

**How it showed.** With one of two relays dead, each reach without flood stages had `relays_up` 0 and `residents have no source`, though the other relay was sound.

**Cause.** The fix of [bug 1363](bug-1363-fleet-counts-a-relay-without-stages.md) presumed that any silent relay had the stages.

**Fix.** A relay's `/healthz` says `without_residents` if it has no `residents` setting. `fleet` presumes that a silent relay had the stages only if all that answer say so. Otherwise a relay without stages for the reach counts, unless another that answers has them.

**Tests.** `test_a_reach_that_has_no_stages_by_design_keeps_its_source_when_a_relay_dies`.

**Cost.** If two relays' files differ, and only the dead one states a reach's stages, the other counts, and the check passes. `fleet` still says that the dead one may give no alerts.
