# Bug 1083: a read error changed a node's wire format for good

**Found by** an independent test of failed reads.

**How it showed.** A node started once while it could not read `config.toml.wire`. It ran the new program, converted its data, and stayed out of its reach.

**Cause.** The failed read counted as no saved version.

**Fix.** The node does not start, and says why. Damage to the file stops it only if another program is installed.

**Tests.** `test_no_file_that_cannot_be_read_costs_anything`.

**Cost.** None.
