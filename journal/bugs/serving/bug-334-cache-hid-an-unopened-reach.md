# Bug 334: the cache hid the flood of a reach that the first relay could not open

**Found by** an independent test of the relay and its clients.

**How it showed.** With one charter or pinned key damaged at relay1, the public feed was empty while relay2 warned of a major flood.

**Cause.** Only archives that were open could make a relay behind. And if both relays were behind on some reach, the first won however many more it lacked, up to half.

**Fix.** A reach that should be open, and is not, counts as behind. A refusal says on how many reaches the relay is current, and the cache's second try goes to the relay with more.

**Tests.** `a_relay_that_cannot_open_a_reach_sends_the_cache_on_for_all_that_covers_it`, `a_reach_that_is_behind_at_both_relays_hides_no_other_that_only_the_first_lacks`.

**Cost.** The second part needs the new `deploy/nginx/basin.conf`.
