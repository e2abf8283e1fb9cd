# Bug 1234: one source used up the Python client's sockets and threads

**Found by** an independent test of the clients and connectors.

**How it showed.** The source never ended the header of its answer to `present`, and sent a byte now and then. Each call of `reported()` left a thread and a socket behind, for good. After 1,019 calls the process held 1,019 threads, and nearly all of its 1,024 descriptors. One call each epoch gets there in 85 minutes.

**Cause.** `Sources.ask` in `asking.py` returns once `is_enough`, and notes only the sources that it has waited out as given up. The deadline is looked at only between chunks of a body. A stream that fills gaps returns early in the same way.

**Fix.** Every read from the socket is held to the deadline, so the header, a redirect and a refusal end there too. Not asking such a source again would have left the threads that had already started.

**Tests.** `test_a_source_cannot_use_up_the_python_clients_sockets`, in `interop/test_lying_relays.py`.

**Cost.** None.
