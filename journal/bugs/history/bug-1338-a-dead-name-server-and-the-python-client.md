# Bug 1338: a dead name server hides every source from the Python client

**Found by** looking for bug 1330 elsewhere.

**How it showed.** With the first of two name servers dead, `latest()` raises `Unavailable` for a source that has a host name.

**Cause.** Each request looks the name up, which takes 5 s, and that counts towards `timeout_s`.

**Fix.** A `Reach` has one lookup for each name, as the programs have. The first one does not count towards `timeout_s`, and later requests use its addresses while a thread renews them. `urllib` has no public place for that, so the client replaces the connection's `_create_connection`, which leaves proxies and certificates alone.

**Tests.** `test_a_dead_name_server_hides_no_source_from_the_python_client`, in `interop/test_name_servers.py`.
