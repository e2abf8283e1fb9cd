# Bug 1095: a relay served a damaged proof of the key

**Found by** the fix of bug 17, which left it open.

**How it showed.** Damage to the signatures in `r01.proof.json` went unnoticed, and the relay served that proof for good.

**Cause.** The file had no checksum.

**Fix.** It has one, and a proof that fails it is fetched again.

**Tests.** `a_relay_serves_no_proof_of_the_key_that_its_disk_has_damaged`.

**Cost.** None. A file of an earlier release stays without a checksum.
