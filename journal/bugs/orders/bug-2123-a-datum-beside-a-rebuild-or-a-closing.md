# Bug 2123: a datum beside a rebuild or a closing darkened a reach that signed

**Found by** an independent test of the fixes to lists with datums.

**How it showed.** A list had a change of datum for which too few gauges had levels, and a closing, or a rebuild whose heir was away. The datum was enacted at once, and the reach signed nothing more.

**Cause.** The wait for gauges was switched off by any such step behind the datum, so that it could not hold that step up.

**Fix.** The wait stays on, and has another end.

- Before a rebuild, running heirs count as gauges, and the wait ends once all heirs run. An absent heir could not be seated anyway.
- Before a closing, the datum lapses 12 epochs after the list's adoption.

**Not taken.** A closing that overtakes the datum at once would skip a datum that has its gauges. One that overtakes when the words are missing could not be foreseen by the closing's notice, which knows no words. A lapse needs a record after it, so the notice holds as it is.

**Cost.** Such a closing comes up to 13 epochs later. A datum before a rebuild takes one more record, its notice. The reach can still miss the epochs between the datum and its heirs' seats.

**Tests.** `o11_a_datum_beside_a_closing_leaves_a_reach_that_signs_no_gap`, `o11_a_datum_waits_for_gauges_beside_a_rebuild_whose_newcomer_is_away` and `o11_a_datum_that_has_its_gauges_is_enacted_before_a_closing`.
