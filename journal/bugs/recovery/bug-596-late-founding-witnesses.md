# Bug 596: two founding witnesses that came late never voted

**Found by** an independent test of the operator's tools.

**How it showed.** Two of seven were given their reach after it had made its key. Each took itself for reinstalled and waited for the other, so one more fault stopped the reach.

**Cause.** A key without a mark counts as a lost disk.

**Fix.** `basin join` notes the inode and birth time of a witness's identity as it makes the file, and each reach that it adds. For a reach that is new to that very file, it writes a blank mark. A plain marker was rejected, since a restored copy of the site's directory would have it too. A witness whose identity came from elsewhere still needs `basin vouch`.

**Tests.** `a_founding_witness_that_is_given_its_reach_late_…`.

**Cost.** A snapshot of the whole disk from before the reach was added now passes for a witness that has lost nothing, as any later snapshot does.
