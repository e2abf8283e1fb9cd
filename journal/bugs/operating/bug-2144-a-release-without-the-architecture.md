# Bug 2144: a station of another architecture was passed over in silence

**Found by** an independent test of the operator's tools.

**How it showed.** The station was named and stayed on its release, with no warning.

**Cause.** `apt-cache` shows nothing of foreign packages, which looked like no offer.

**Fix.** The script reads the signed index itself, and warns `has no package for`.

**Tests.** `test_a_release_without_the_stations_architecture_is_a_warning`.
