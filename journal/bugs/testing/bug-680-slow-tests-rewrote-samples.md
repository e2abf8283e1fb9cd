# Bug 680: `scripts/slow-tests` ran the tools that rewrite frozen samples

**Found by** reading the list of ignored tests.

**How it showed.** Not run. One tool would have failed for want of its input, and the other would have overwritten the published vectors with whatever the code now gives.

**Cause.** Both are marked `#[ignore]`, as the slow tests are.

**Fix.** The script skips names that begin with `renew_`.

**Tests.** A run of the script, after which the tree is unchanged.
