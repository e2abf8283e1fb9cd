# Bug 442: tests could skip in CI, or fail by chance

**Found by** an independent review.

**How it showed.** It was read from the code.

**Cause.** Two tests skipped without the right to mount, even in CI. Ports came from the range that the kernel hands out. Power cuts had no seed. Several tests asked once for `roster`, which may give 503.

**Fix.** With `CI=true` a lack fails. Each worker has ports of its own. `BASIN_POWER_SEED` seeds the cuts. Those tests assert on the first roster that is given, and ask again only after a 503.

**Tests.** The same ones.
