# Bug 444: a witness was deaf after a failed lookup of its own name

**Found by** an independent test of the transport.

**How it showed.** Witnesses with IPv6 names started while the name service was away, and nobody could reach them.

**Cause.** A failed lookup was taken for an IPv4 name.

**Fix.** Such a name is bound for both versions.

**Tests.** `a_name_that_does_not_resolve_is_bound_for_both_versions_if_there_are_both`.
