# Bug 630: the public feed lacked a flood, if each relay lacked a different reach

**Found by** a review of the documented limits.

**How it showed.** With one damaged charter at each relay, the feed and the overview had nothing of one reach, and did not say so.

**Cause.** The cache takes the whole feed from one relay.

**Fix.** A relay asks its peers for their entries of each reach that it cannot vouch for, and lists them in the feed that it gives the cache. The cache fetches each message from whichever relay has it. Other clients get no borrowed entry, so a lying peer gains nothing. The overview names the reach that it lacks.
Deriving the alerts from a peer's readings was rejected: a relay without the charter or the key cannot check those.

**Tests.** `the_public_feed_has_both_floods_though_each_relay_lacks_one_of_their_reaches`.

**Cost.** One request a second to each peer, for each reach that is lacking.
