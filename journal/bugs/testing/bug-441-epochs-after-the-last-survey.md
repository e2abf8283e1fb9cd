# Bug 441: the ledger called epochs lost that nobody had asked for

**Found by** a run of `basin-silent` on seed 9107.

**How it showed.** The audit listed the last epochs as lost.

**Cause.** A survey of a full basin takes several epochs, and the audit ends by the clock after it.

**Fix.** The epochs between the last survey and the audit's end are surveyed too. The audit's span and rules are unchanged.

**Tests.** The scenario itself.
