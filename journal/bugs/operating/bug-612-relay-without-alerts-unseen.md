# Bug 612: `fleet` said nothing of a relay that could raise no alert

**Found by** a trial of the runbooks.

**How it showed.** A relay with a mistyped `datum` warned only in its own `/healthz`.

**Cause.** The witnesses know nothing of relays.

**Fix.** At a desk, `fleet` quotes what the enrolment's relays say of their flood alerts. The table and `--check` still go by the witnesses alone, as the contract says.

**Tests.** `a_desk_names_a_relay_that_can_raise_no_alert`.
