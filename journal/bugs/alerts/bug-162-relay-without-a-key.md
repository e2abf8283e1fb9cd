# Bug 162: a relay that lacked one reach's key hid its flood

**Found by** a tester of the clients and connectors, on real processes.

**How it showed.** The first relay had never reached one reach's witnesses. The cache stayed with it, so the feed had no alert and that reach's page was 503, while the second relay had the warning.

**Cause.** A reach without a key was never behind, since it might not be founded yet.

**Fix.** It is behind if a quorum of its witnesses could be signing without any that answers this relay (`relay/src/follow.rs`).

**Considered.** To count every reach without a key as behind. While one waited for its founding, both relays would then be behind, and the cache could not tell which was cut off from another reach.

**Broken, and mended.** A tester of the fix got just that with a reach whose witnesses had not been started. A second form changed what the cache's second try asks, and another tester broke that with one more reach down.
Now the cache has a new first try, in which such reaches count. Its other tries are as they were (`archive/src/http/deferring.rs`).

**Tests.** `a_reach_that_is_not_built_yet_hides_no_relays_cut_from_the_cache`, and `a_relay_without_the_key_is_behind_unless_it_reaches_witnesses_that_have_none`. All three testers' cases pass.

**Cost.** Sites must copy the nginx file again: with the old one, only paths that name the reach are mended. While a listed reach does not run, the cache needs its second try for the feed,
and cannot tell that reach from one whose key just the first relay lacks.
