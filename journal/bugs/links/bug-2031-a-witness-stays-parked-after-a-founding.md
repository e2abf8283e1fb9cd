# Bug 2031: a witness stays parked for minutes after a spell of loss

**Found by** [a run of 100,080 stations](../../speed/one-group-through-the-faults.md), once among the 40 witnesses that ran this rule.

**How it showed.** While 834 reaches were founded, a witness parked "for lack of room on its link". It served every reach again only 216 s later, though it was mostly idle. That cost nothing until another witness died. The group then lost 719 owed epochs in five periods.

**Cause, by the code.** [The rule for a full link](../../speed/a-full-link.md) cuts deep, and then adds a twentieth to a seventh of the places in a period, however long the link has been clean. We did not find out why that link lost packets.

**Fix.** The step doubles in each period without loss, up to a sixth of all reaches. Loss takes back the places of the last two periods. [The design](../../speed/a-doubling-step-for-a-link.md) has the figures.

**Tests.** `l3_every_reach_is_back_soon_after_a_spell_of_loss_that_has_cut_the_places_deep`, `l3_every_reach_is_back_soon_after_the_link_however_long_it_was_full` and `l3_four_fifths_of_a_link_that_stays_full_go_to_timely_epochs`.

**What is left.** The return takes 8 to 18 periods in the model, so `known_issue_every_reach_is_served_within_six_epochs_of_a_links_return` is still expected to fail. The founding of 834 reaches has not been run again.
