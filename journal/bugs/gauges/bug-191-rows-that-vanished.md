# Bug 191: rows of a CSV file vanished

**Found by** an independent test of the connectors.

**How it showed.** A `vacate` whose first cell was `#4711 stolen` was left out of a plan. So were the rows after an open quote. `9000,10,600` was ordered as 10 mm.

**Cause.** The reader took every `#` row for a comment, let quotes run on, and left extra cells to each caller.

**Fix.** The one reader gives each row or an error. A comment has no second cell. Calling `# ` rows comments was rejected, since `# 4711,vacate,…` would still vanish.

**Tests.** `table::tests`.

**Cost.** A comment below the header that holds the separator is now refused.
