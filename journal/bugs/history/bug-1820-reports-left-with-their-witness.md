# Bug 1820: reports left with the last witness that held them

**Found by** an independent test of the record of clients' requests, as a lead.

**How it showed.** While the relays were away, a new witness got none of the reports that stations had sent after an outage. Once the old witnesses were replaced, no relay could get them.

**Cause.** A new witness copied only the hourly files, and a late report that is over a day old is only in the log of late reports. Nor did a removal wait for any copying.

**Fix.** Witnesses copy each other's logs too, checking each report and leaving out those that they have. A witness copies again when a removal is in turn, and only then gives the word that the removal already waits for (R4). What it copies is synced. [The options](../../relays/reports-outlast-their-keepers.md).

**Test.** `late_reports_that_only_a_leaving_witness_has…` in `crates/relay/tests/relay/handover.rs`, and `a_removal_waits_for_the_copying…` in `crates/archive/tests/keeping.rs`.

**Cost and what is left.** A liar can delay a removal by an hour. A reach that is under three pages old does not wait. Reports are still lost if every relay is away until the witnesses' disks are full, or all are destroyed: no other disk has them.
