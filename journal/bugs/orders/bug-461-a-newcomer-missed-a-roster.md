# Bug 461: a newcomer that missed one roster was never seated

**Found by** an independent test of keys and membership.

**How it showed.** A listed newcomer was cut off while another step was enacted. Its swap then waited for it to be "running and connected" until it was restarted.

**Cause.** A witness answered a position with the missing rosters only if some roster listed the sender. So the newcomer's word that it was ready named an old roster for good.

**Fix.** A node answers the position of every peer that it admits.

**Tests.** `o5_a_newcomer_that_has_missed_a_roster_is_seated`.
