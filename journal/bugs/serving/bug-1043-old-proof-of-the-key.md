# Bug 1043: new relays called their peers forgers, and could never get a closed reach

**Found by** an independent test of the operator's tools.

**How it showed.** After a witness was replaced, a new relay logged `false proof of the key` for each older peer. Once a closed reach's witnesses had gone, it never got that history.

**Cause.** A relay kept its first proof of the key for ever, and only the last two sets of witnesses are trusted.

**Fix.** A relay renews its proof from the witnesses when a roster outdates it. An outdated proof counts as no forgery. It is taken from a peer if it names the pinned key, and the first page that this key signed bears out its first epoch.

**Tests.** `a_relay_renews_its_proof_of_the_key_when_the_witnesses_change`, `o16_a_peers_old_proof_is_no_forgery_and_counts_only_for_the_pinned_key`.

**Cost.** A relay with no pinned key still takes no outdated proof, since former witnesses could have made it. `basin join` pins the key.
