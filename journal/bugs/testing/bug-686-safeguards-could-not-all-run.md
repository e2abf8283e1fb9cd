# Bug 686: `scripts/safeguards` stopped before it took any safeguard out

**Found by** a run of it.

**How it showed.** It said that a sound test did not pass.

**Cause.** That test's name begins another's, so two ran, and the script demanded one.

**Fix.** It reads the verdict on the exact name.

**Tests.** A run of the script.
