# Bug 2065: a witness that joins after a closing gives 404 for that reach's readings

**Found by** an independent test of the core, in [a record](../../testing/a-record-of-b1f71a11.md). It has no script of its own.

**How it shows.** Such a witness answers 404 for signed epochs of the closed reach. P22 allows a 404 only before the first epoch, from the closing on, or for the future. No known issue names it.

**Cause.** A new witness gets no closed reach, and "no such reach" has the same status as "no such epoch".

**Fix to try.** Give the two refusals different codes, and say in `docs/openapi.yaml` that only one of them speaks of the epoch.
