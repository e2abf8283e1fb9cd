# Bug 1044: `status URL` called a closed reach stopped, and `export` ran past its end

**Found by** an independent test of the operator's tools.

**How it showed.** `status` of a relay's address failed for ever. `export` wrote `unknown` for epochs that never were, where no voucher was at hand.

**Cause.** `status` knew of a closing only by rosters, and `export` only by the voucher.

**Fix.** Both take it from the rosters, or the voucher, or from the server where its word is taken for the key too.

**Tests.** `a_desk_and_its_sites_work_beside_a_closed_reach`.

**Cost.** With a URL and `--keys`, a reach that closed without its stations still counts as stopped. Nothing signed by its key says otherwise.
