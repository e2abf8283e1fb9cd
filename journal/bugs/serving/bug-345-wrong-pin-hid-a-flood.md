# Bug 345: a wrong pinned key hid a flood behind the cache

**Found by** an independent test of earlier leads.

**How it showed.** With another reach's key pinned at relay1, the public feed was empty in a major flood. An area's page also hid the flood of any reach but the one in its path.

**Cause.** A reach without a key passed for one that is not founded yet. The path of an area was taken for that of one reach.

**Fix.** A witness that offers a key, or anything that the relay must refuse, no longer counts as waiting for founders. `/healthz` names the pin, and is 503 too if a reach with stages cannot be opened. An area's page counts all reaches.

**Tests.** `a_relay_with_a_wrong_key_pinned_is_behind_and_names_the_file`, `a_relay_that_cannot_open_a_reach_…`.

**Cost.** None.
