# Bug 609: a restored history had no key if the rosters differed

**Found by** an independent test of the operator's tools.

**How it showed.** After every disk was lost, `export` failed if the desk lacked the backup's newest roster, or had a later recovery.

**Cause.** The backup's proof of the key was served only if it verified under the rosters at hand.

**Fix.** The pinned key and the reach's first signed page also suffice.

**Tests.** `test_a_restored_history_has_its_key_though_the_newest_roster_is_lost`.
