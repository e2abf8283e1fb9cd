# Bug 254: a restored history could not be exported

**Found by** an independent test of the operator's tools.

**How it showed.** After every server had lost its disk, restored witnesses served single epochs, but listed no reach. `basin export` wrote nothing, and relays copied nothing. Also, a restore by root left a linked `data` unusable for the witness.

**Cause.** A backup lacked the witnesses' proof of the key. `chown -R` does not follow a link.

**Fix.** A backup now has that proof. A restored witness checks it under its rosters and its pinned key, and serves it until it has a newer one. It stays out of the saved state, which must look empty to a witness that has lost its votes. The link is resolved first.

**Tests.** `test_a_history_that_is_restored_after_every_disk_was_lost_is_served_with_its_key`, in `interop/test_keeping.py`.

**Cost.** Earlier releases cannot read a new backup. Earlier backups still restore, without the proof.
