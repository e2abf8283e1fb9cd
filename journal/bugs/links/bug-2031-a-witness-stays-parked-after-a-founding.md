# Bug 2031: a witness stays parked for minutes after a spell of loss

**Found by** [a run of 100,080 stations](../../speed/one-group-through-the-faults.md), once among the 40 witnesses that ran this rule. **It is open.**

**How it showed.** While 834 reaches were founded, a witness parked "for lack of room on its link". It served every reach again only 216 s later, though it was mostly idle. That cost nothing until another witness died. The group then lost 719 owed epochs in five periods.

**Cause, by the code.** [The rule for a full link](../../speed/a-full-link.md) cuts deep, and then adds a twentieth to a seventh of the places in a period, however long the link has been clean. We did not find out why that link lost packets.

**What to try.** Let the step grow with each period without loss, and compare that behind a link that stays narrow. Quicker steps of a fixed size overshot there. The rule stays meanwhile, because without it a full link parks nothing and almost nothing is signed.

**Test.** `known_issue_every_reach_is_served_within_six_epochs_of_a_links_return`, which is expected to fail.
