# Bug 1132: a plain self-signed certificate was refused without a reason

**Found by** an independent test of the manual's procedures in the field.

**How it showed.** The relay's warning said only `CaUsedAsEndEntity`, of a certificate that curl and Python take.

**Cause.** `openssl req -x509` marks a certificate as an authority's, and the TLS library takes none of those from a server.

**Fix.** The error says to make it with `CA:FALSE`. To accept it would need a verifier of our own.

**Tests.** `test_a_certificate_that_is_an_authoritys_gets_advice`.

**Cost.** None.
