# Bug 2262: a datum beside a running heir still darkens a reach that signs (open)

**Found by** an independent test of the fix for [bug 2123](bug-2123-a-datum-beside-a-rebuild-or-a-closing.md).

**How it shows.** Two of five stations are dead, and the reach signs. A list rebuilds one seat, and sets a datum with tables for one running station, the heir and the other dead station.
`basin swap` returns 0, and every later epoch is missed. With `swap` in place of `rebuild`, the datum waits and the reach goes on signing.

**Cause.** `judge_gauges` passes as soon as all heirs run, even if the gauges and the heirs together are too few. The protocol's page says so, but bug 2123 lists only the epochs until the heirs are seated as a cost.

**Fix to try.** Keep the wait while the reach has enough gauges on its old datum, since it then needs no urgent rebuild. Or refuse such a list at the plan.

**Test.** `test_known_issue_a_datum_beside_a_running_heir_darkens_no_reach`.
