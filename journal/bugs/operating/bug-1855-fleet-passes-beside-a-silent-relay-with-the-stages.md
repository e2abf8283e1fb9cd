# Bug 1855: `fleet --check` passed while the only relay with a reach's stages was silent

**Found by** the fix of [bug 1710](bug-1710-fleet-counts-no-relay-for-a-reach-without-stages.md).

**How it showed.** Both relays had a residents' file, and only the dead one's stated the reach's stages. The check passed, and nobody would have been warned.

**Cause.** `fleet` guessed the silent relay's settings from the other's.

**Fix.** Each relay asks its peers' `/healthz` once a second, and passes on their last lists of reaches without stages. `fleet` takes a silent relay to have stages unless such a list says otherwise. `without_residents` is gone. To remember the answers in `fleet`'s directory was rejected, since a first run after the death would know nothing.

**Test.** `test_a_relay_whose_file_lacks_the_stages_stands_in_for_no_silent_one`.

**Cost.** The check fails needlessly for a reach without stages while one relay is silent, if the other has no `residents`, does not list it as a peer, or has restarted since.
