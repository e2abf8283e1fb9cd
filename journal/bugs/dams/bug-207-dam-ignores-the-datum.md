# Bug 207: a dam's level jumped by 100 m at quality 1

**Found by** an independent test of the connectors.

**How it showed.** Any calibration to a new datum did it.

**Cause.** Nothing that a dam read named the datum.

**Fix.** The voucher comes with its roster's text, which names the datum and the scale. A dam keeps to one datum, and holds back a reading that may be on another until it knows. See `scales.md`.

**Tests.** `a_level_on_a_new_datum_is_never_good_though_it_comes_before_its_voucher`, and the three after it.

**Cost.** Without reports, a first reading or a step of over 100 mm waits for the witnesses' answer.
