# Bug 1854: the cache's feed lacked a flood while the relays could not reach each other

**Found by** a review of the known issues.

**How it showed.** Each relay was cut off from another reach's witnesses, and from its peer. The cache takes the whole feed from one relay, so it lacked one flood.

**Cause.** To take readings by way of the cache worked, but only if the operator had listed the cache among `peers`.

**Fix.** While no peer answers, a relay follows the reaches whose witnesses it lacks at its `public_url`. To follow the cache always would double every relay's streams.

**Test.** `a_relay_that_reaches_neither_witness_nor_peer_takes_a_flood_from_the_cache`.

**Left.** A relay without `public_url`, one that cannot dial it, and a reach that a relay cannot open. The feed then names the reaches that it may lack.
