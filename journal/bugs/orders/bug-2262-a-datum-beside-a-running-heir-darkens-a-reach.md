# Bug 2262: a datum beside a running heir still darkens a reach that signs

**Found by** an independent test of the fix for [bug 2123](bug-2123-a-datum-beside-a-rebuild-or-a-closing.md).

**How it showed.** Two of five stations are dead, and the reach signs. A list rebuilds one seat, and sets a datum with tables for one running station, the heir and the other dead station.
`basin swap` returns 0, and every later epoch is missed. With `swap` in place of `rebuild`, the datum waits and the reach goes on signing.

**Cause.** `judge_gauges` passes as soon as all heirs run, even if the gauges and the heirs together are too few. The protocol's page says so, but bug 2123 lists only the epochs until the heirs are seated as a cost.

**Fix.** That exception is deleted. Running heirs still count as gauges, so the datum holds up only a rebuild after which the reach could not sign.

**Not taken.** To keep the exception for a reach that lacks gauges on its old datum too. A record without the stations' words looks the same, so a quick heir or a lying leader could still darken a reach that signs.

**Cost.** If gauges and heirs together are too few, the rebuild waits with the datum. The operator then mends a gauge, or cancels the list and orders the rebuild alone.

**Test.** `test_a_datum_beside_a_running_heir_darkens_no_reach`.
