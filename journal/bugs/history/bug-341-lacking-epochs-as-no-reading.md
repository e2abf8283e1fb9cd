# Bug 341: stepped history and EDR showed no reading where the relay only lacked one

**Found by** an independent test of the relay and its clients.

**How it showed.** `history.csv?step=` left out a signed flood, and EDR gave `null` for it. The cache gave an emptied relay's answer though the other had everything. A span without epochs gave a coverage with an empty axis.

**Cause.** Both routes took an outcome that was not held for a miss.

**Fix.** A step has an `unknown` row if such an epoch comes before its first reading. EDR answers 503, and 204 for a span without epochs. A cache is sent to the other relay for these, and for the epochs that a relay is still copying.

**Tests.** `by_date.rs`. Two of its tests demanded the old answers for two unknown epochs, and now demand the new ones.

**Cost.** EDR refuses a whole span for one unknown epoch.
