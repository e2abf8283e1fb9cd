# Bug 787: `may-restart` never said yes beside witnesses of the last release

**Found by** an independent test of the fixes.

**How it showed.** The desk had the new package, and the change of wire format was still to be ordered. Every question got "not now".

**Cause.** The reading of a 404 as "no claims" had been deleted, as code for old programs. But the documented upgrade installs the desk's package first, and HTTP works across wire formats.

**Fix.** It is back.

**Tests.** None, since that needs the released program.

**Cost.** Two who ask at once beside such witnesses do not hear of each other, as in that release.
