# Bug 2146: `fleet` counted a station that gives no signature shares

**Found by** an earlier test, and listed as a known issue.

**How it showed.** A station that reported and withheld every share was `ok`, and in the margin.

**Cause.** Once it had a strike it was seldom called, like an honest station whose radio had once stalled.

**Fix.** Spot checks (S7). A witness asks one station for a share that no signature needs, and verifies it alone. Putting each station into the real attempt in turn was rejected, since a liar would then spoil an epoch's first attempt at each of its turns.

**Tests.** `a_station_that_withholds_its_shares_is_not_ok`, `a_station_that_no_signature_needs_is_checked_in_its_turn_and_soon_after_a_restart`.

On `field` radios that stalled four times as often as usual, with a restart in every third epoch, no witness flagged any of 30 honest stations in 500 simulated epochs. Nor did one in 500 epochs beside 14 of the worst liars, none of whom was flagged for it at the end either.

**Cost.** One more call in 24 epochs from each witness, and one for each restart of a station. A liar can answer only the checks, or make them void, and then costs a witness one call in each epoch of its duty.
