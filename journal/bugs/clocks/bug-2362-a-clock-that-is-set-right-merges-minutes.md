# Bug 2362: a clock that is set right in an outage costs crests

**Found by** an independent test of the fix of bug 2060.

**How it showed.** A cut-off station's clock is a minute fast, and it saves a crest of 7000 mm. The clock is set right while the station is still cut off. If the next minute has a crest of 8000 mm, the saved one is erased. If it has one of 6000 mm, that is never saved. The other stations deliver both crests, and so does this one on a right clock.

**Cause.** `Record::keep` in `station/record.rs` keeps the first and highest level of each minute by the wall clock, and the dates are corrected only once the station is in touch. After a step back it compares the levels of two true minutes. So the overlap is as long as the clock was fast: after an hour's error, an hour of a falling river would go unrecorded.

**Fix.** A level competes only with the entries whose stamps show the same offset between the two clocks. If an entry of another offset has its very epoch, the level is held in memory by the boot clock. A minute may so have over two entries, and a boot may take away the stamps that would part them, so each minute is cut to two before it is signed.

Moving the entries at the step itself was not built: the station cannot tell a correction from a glitch, and a glitch would misdate a sound record.

**Test.** `a_clock_that_is_set_right_in_an_outage_costs_no_crest_of_either_minute` and `test_two_minutes_keep_their_crests_on_a_corrected_clock`.
