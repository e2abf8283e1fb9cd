# Bug 1010: liars set a level in the middle of a rebuild

**Found by** an independent test among liars.

**How it showed.** In 10 of 19 rebuilds beside liars, one signed level left the honest range, by up to about 450 mm.

**Cause.** Heirs are seated one at a time. As soon as they and the survivors were a quorum, the liars had a level permitted with the first heirs while the other honest seats were still empty.

**Fix.** In a reach that has signed nothing for 12 epochs, a witness prevotes no level and no plan for a sharing before the last heir's date. If the list has more seats to rebuild, it waits three more epochs, in which the next heir is seated if it runs. A reach that still signs loses no epoch.

The first attempt held back only the new sharing, and the test still failed. An epoch needs no shares to get its permit, and is signed whenever the shares come.
The second held back only the levels, and the simulator's judge failed three scenes. Once a quorum of honest stations hold shares, a reading is owed. So both wait.

**Tests.** `k9_no_level_is_signed_among_the_liars_and_the_first_heirs` and `k9_an_absent_heir_holds_up_no_level`.

**Cost.** The outage lasts until the last running heir has its seat, at about two epochs for each. With all 30 stations lost that is 14 more steps, or about two and a half minutes, by estimate. If heirs are absent, the reach signs without them as before, and the liars and empty seats may then be over the limit.
