# Bug 2104: `basin check` passes a file that the service cannot read

**Found by** an independent test of the runbooks under systemd.

**How it showed.** A relay's `residents.toml` belonged to root, with mode 0600. `basin check`, run by root as the runbooks have it, said `valid (relay)`. After `systemctl restart` the relay did not start. With mode 0644 it does.
A witness's `identity.relay-keys`, which the keeper makes by hand, passes the check in the same way.

**Cause.** The check reads the files with the rights of whoever runs it.

**Fix.** For a file under `/var/lib/basin/nodes`, root's check runs once more as the user who owns the file's directory. A directory that belongs to root is checked as before, since such a node may be run by root.

**Test.** `test_roots_check_fails_a_file_that_only_root_can_read`.
