# Bug 30: after `init --hosts`, any one host had the whole key

**Found by** the reviews of the last release.

**How it showed.** The README said to copy the directory to each host. From the relay's copy, a thief started 16 stations, and the witnesses gave each its share.

**Cause.** The directory holds every identity, and the authority's key.

**Fix.** `init --hosts` also writes `DIR/for-hosts/HOST`, a basin's directory with the identities of that host's processes and no other secret. That is what is copied. `up` there starts only those.
`DIR` stays with the operator, and still runs a whole basin on one machine. Its identities can be deleted: `status` and `swap` then take the key from a record that the witnesses have settled.
If the operator's machine is no host, `swap` writes `DIR/newcomers/NAME` to copy, and signs when it is run again.

**Test.** `each_host_gets_its_own_secrets_only…` in `basin/tests/cli/authority.rs`. The first attack, on the directory that the relay's host is now given, finds no secret.

**Cost.** A host's `basin.json` has a new field. A swap onto another machine takes two runs.

**Left.** `init` makes every identity on one machine, which has them until the operator deletes them. Commissioning does not.
