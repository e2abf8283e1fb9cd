# Bug 13: the authority's key could be lost

**Found by** the reviews of the last release.

**How it showed.** Of two `init`s at once, the loser deleted the winner's `authority.key`. `keygen` printed a public key before the file's name was durable.
The documented `set --new-authority "$(basin keygen new.key)"` failed when run again, which invited deleting a key that a roster already named.

**Cause.** `init` looked for a basin without a lock, and cleaned up what it had not made. No directory was synced. The guide joined two steps, of which only one may be repeated.

**Fix.** `init` locks the directory first. `create_identity` syncs the directory. The guide makes the key in a step of its own.

**Tests.** `an_init_that_loses_the_race…` and `keygen_syncs_the_directory…` in `basin/tests/cli/authority.rs`, and the rerun in `interop/test_commands.py`. The second sees only that the directory is opened; the sync itself was seen with `strace`.

**Cost.** None.
