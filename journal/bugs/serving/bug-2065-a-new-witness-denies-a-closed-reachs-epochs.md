# Bug 2065: a witness that joins after a closing gives 404 for that reach's readings

**Found by** an independent test of the core, in [a record](../../testing/a-record-of-b1f71a11.md).

**How it shows.** Such a witness answers 404 for signed epochs of the closed reach. P22 allows a 404 only before the first epoch, from the closing on, or for the future. No known issue names it.

**Cause.** A new witness gets no closed reach, and "no such reach" has the same status as "no such epoch".

**Fix.** The 404 for a reach that is not served has the code `no_reach`, and `docs/openapi.yaml` says that it is no word on the epoch.
The status stays. Such a witness has no charter of the reach, so it cannot tell it from a mistyped name, and a bad request must get a 4xx. A 503 would promise an outcome that this server will never have.

**Test.** `interop/test_closed_reach_and_new_witnesses.py` checks both codes.
