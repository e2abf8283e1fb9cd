# Bug 210: a trend and an EDR series mixed two datums

**Found by** an independent test of the clients.

**How it showed.** After a calibration to lower numbers the page said "falling" of a river that rose.

**Cause.** Both compared levels of any epochs.

**Fix.** A trend begins at the last change of datum. A series names its datum, and a span across a change is refused with that change's time.

**Tests.** `a_relay_converts_its_flood_stages_to_a_new_datum` covers the series.

**Cost.** Such a span takes two requests.
