# Bug 2010: one failed copy from the leaver let its removal go ahead

**Found by** an independent test of the witnesses' spare reports, from the code alone. It was not shown on running programs.

**How it would show.** While the relays are away, a witness is removed, and its link stalls just as the others ask for its spare reports. The removal goes ahead, and the reports that only it holds go with its disk.

**Cause.** `Round::note_if_over` counted a witness whose first copy had failed as done, so that a dead one could be removed.

**Fix.** A removal waits for four tries, a period apart.

**Cost.** A dead witness's removal takes three more periods, and three more timeouts if it hangs.

**Left.** A leaver that is cut off for all four tries passes for dead.

**Test.** `a_failed_copy_holds_up_a_removal_until_it_succeeds_or_has_failed_four_times`, of the count alone.
