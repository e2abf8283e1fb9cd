# Bug 761: a reach that a reload took out of the residents' file kept its scale in doubt

**Found by** a review of this release's code.

**How it showed.** By reading: with a bound over 100 mm, `latest` would name its scale `unknown`, and an open page would stop.

**Cause.** Only listed reaches had the task that asks the witnesses, but the doubt outlasts a reload.

**Fix.** A reach that has ever had that task keeps it.

**Tests.** None.
