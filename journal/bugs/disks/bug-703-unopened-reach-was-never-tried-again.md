# Bug 703: a reach that could not be opened was never tried again, and one that hung kept all from starting

**Found by** an independent test of the core.

**How it showed.** A reach's directory was read-only for the first 3 s of a start. 35 s later the witness and the relay still lacked it, and `/healthz` was 200. If its syncs hung, no reach started.

**Cause.** A disk fault at a start was handled as a bad charter, and the start waited for every archive.

**Fix.** Witnesses and relays share one `Opener`. It opens each reach on a thread of its own, waits 2 s for stragglers, and tries the rest every 5 s. The server is unhealthy meanwhile, and a witness does not destroy its identity.

**Tests.** `test_a_server_starts_without_a_faulty_reach_and_opens_it_later`, in `interop/test_reach_disks.py`.

**Cost.** A removed witness keeps its identity while its configuration lists a charter that it cannot use.
