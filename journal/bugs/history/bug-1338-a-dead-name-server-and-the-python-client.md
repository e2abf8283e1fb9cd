# Bug 1338: a dead name server hides every source from the Python client

**Found by** looking for bug 1330 elsewhere.

**How it showed.** With the first of two name servers dead, `latest()` raises `Unavailable` for a source that has a host name.

**Cause.** Each request looks the name up, which takes 5 s, and that counts towards `timeout_s`.

**Fix.** Open. The client needs a table of lookups like the programs', and `urllib` has no public place for one.

**Tests.** `test_known_issue_a_dead_name_server_hides_no_source_from_the_python_client`, in `interop/test_name_servers.py`.
