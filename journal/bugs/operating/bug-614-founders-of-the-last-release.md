# Bug 614: waiting founders of the last release miss a change of wire format (open)

**Found by** an independent test of the operator's tools.

**How it showed.** Founders joined under wire format 10, the basin changed to 11, and their reach was chartered afterwards. It made no key.

**Cause.** They still run the old program, which lacks the fix of bug 399. That changes over only on a roster of its own reach, and such a roster needs 16 linked stations.

**Why there is no fix.** No new code runs at those sites. An order from the desk was tried, which needed no founder's word before the founding. The witnesses never adopted it, since their log does not start without stations. The runbook has the reach chartered first, and gives the remedy.

**Tests.** None, since that needs the released program.
