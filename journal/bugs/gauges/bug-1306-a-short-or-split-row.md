# Bug 1306: a logger's short or split row gave a false level

**Found by** an independent test of the clients and connectors.

**How it showed.** Under a header of three columns, a torn `1799579000,34` gave 34 mm, and an unquoted `3,410` gave 3 mm.

**Cause.** A row could have fewer cells than the header, and empty ones beyond it.

**Fix.** A row of another width than the logger usually writes is left out if that can have changed its level. Rows that all match the header cannot be told from a level of 3 mm beside a record number of 410, so only `valid` guards against those.

**Tests.** `a_row_of_another_width_counts_only_if_its_level_is_whole`.

**Cost.** A logger that always leaves out the columns after the level is believed from its second row.
